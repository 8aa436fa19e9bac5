"""The warm-up's trial update calls the optimizer's hooks, and what they leave in a library's object is not undone.

Promise: PORTING.md:74, any other clipping goes into `before_update`. PYTORCH.md: warm-up passes "are thrown away".
         ERRORS.md: "A loop that would train differently from plain PyTorch raises an error".
Trigger: the hook calls an installed library that keeps a running statistic of the gradients, as an adaptive clipper
         does. There is no fault and no restart.
Expected: plain PyTorch's weights, or a refusal.
Got: after 10 steps the clipper has seen 11 gradients, the weights differ, and the status is 0.

--control keeps the clipper's values in `state`.
"""

from user_lab import *

LIBRARY = """
    import torch

    class Clipper:
        '''Clips to the median of the norms so far.'''

        def __init__(self, parameters):
            self.parameters, self.norms = list(parameters), []

        def __call__(self):
            self.norms.append(float(torch.nn.utils.get_total_norm([it.grad for it in self.parameters])))
            torch.nn.utils.clip_grad_norm_(self.parameters, torch.tensor(self.norms).quantile(0.5))
"""

SCRIPT = """
    import json, sys, torch, spareline

    sys.path.append("site-packages")
    from library import Clipper

    torch.manual_seed(0)
    model, data = torch.nn.Linear(4, 1), torch.randn(10, 2, 8, 5) * torch.linspace(1, 3, 10).view(-1, 1, 1, 1)
    optimizer, clip = torch.optim.SGD(model.parameters(), 0.01), Clipper(model.parameters())
    loss_of = lambda batch: (model(batch[..., :4]) - batch[..., 4:]).square().mean()
    save = lambda name: json.dump([len(clip.norms), model.weight.flatten().tolist()], open(name, "w"))

    if "plain" in sys.argv:
        for batch in data:
            loss_of(batch).backward()
            clip(), optimizer.step(), optimizer.zero_grad()
        sys.exit(save("plain.json"))

    optimizer.register_step_pre_hook(lambda *_: clip())
    run = spareline.Run(model, optimizer, state={"clip": {"norms": clip.norms}} if "--control" in sys.argv else {})

    def step(batch):
        (loss := loss_of(batch)).backward()
        run.step(loss)

    run.train(step, lambda it: data[it.batch % 10, it.group], steps=10)
    if run.is_main:
        save("got.json")
"""


def case(lab):
    (lab.dir / "site-packages").mkdir()
    lab.write("site-packages/library.py", LIBRARY), lab.write("train.py", SCRIPT)
    lab.ok("python", "train.py", "plain")
    status, text = lab.call(
        "spareline", "run", "--min-groups", 2, "--dir", "r", "train.py", *sys.argv[1:]
    )
    if status:
        return print("refused:", need(re.search("BadInputError: .*", text), text[-1500:])[0])
    (count, plain), (seen, got) = (
        json.loads((lab.dir / it).read_text()) for it in ("plain.json", "got.json")
    )
    worst = max(abs(a - b) for a, b in zip(plain, got))
    print(
        f"the clipper has seen {seen} gradients, and {count} in plain PyTorch; the weights differ by {worst:.1e}"
    )
    if worst > 1e-5:
        return f"a run without a fault has other weights than plain PyTorch, by {worst:.4f}, and its status is 0"


main(case)

"""A loop that clips, and skips a step whose gradient is too large, never skips once it is ported by the guide.

Promise: PORTING.md, step 3: `clip_grad_norm_` becomes `Run(clip_norm=...)`, and "`before_update`, which sees the
         average. To skip a step whose gradient is too large, call `optimizer.zero_grad()` there."
Trigger: both rows in one script. The original is `if clip_grad_norm_(parameters, 1) < 100: optimizer.step()`.
Expected: step 5, whose gradient has a norm of thousands, is skipped, and the weights are plain PyTorch's.
Got: the hook sees a norm of 1, skips nothing, and the weights differ. Nothing warns.

--control clips in the hook, and passes no `clip_norm`.
"""

from user_lab import *

SCRIPT = """
    import json, sys, torch, spareline
    from torch.nn.utils import clip_grad_norm_, get_total_norm

    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    data = torch.randn(10, 2, 8, 5)
    data[4, :, :, 4] *= 10_000
    loss_of = lambda batch: (model(batch[..., :4]) - batch[..., 4:]).square().mean()
    save = lambda name: json.dump(model.weight.flatten().tolist(), open(name, "w"))

    if "plain" in sys.argv:
        for batch in data:
            loss_of(batch).backward()
            if (norm := clip_grad_norm_(model.parameters(), 1.0)) < 100:
                optimizer.step()
            else:
                print(f"plain PyTorch skips a step with the norm {norm:.0f}")
            optimizer.zero_grad()
        sys.exit(save("plain.json"))

    CONTROL = "control" in sys.argv

    def before_update(optimizer, *_):
        norm = get_total_norm([it.grad for it in model.parameters()])
        if run.current_step == 5:
            print(f"the hook sees the norm {norm:.0f}")
        if CONTROL:
            clip_grad_norm_(model.parameters(), 1.0)
        if norm >= 100:
            optimizer.zero_grad()

    optimizer.register_step_pre_hook(before_update)
    run = spareline.Run(model, optimizer, clip_norm=None if CONTROL else 1.0)

    def step(batch):
        (loss := loss_of(batch)).backward()
        run.step(loss)

    run.train(step, lambda it: data[it.batch % 10, it.group], steps=10)
    if run.is_main:
        save("got.json")
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    print(lab.ok("python", "train.py", "plain"))
    status, text = lab.call(
        "spareline",
        "run",
        "--min-groups",
        2,
        "--dir",
        "r",
        "train.py",
        "control" if CONTROL else "guide",
    )
    if status and "the hook sees" not in text and "BadInputError" in text:
        return print("refused before step 1")
    need(status == 0, text[-1500:])
    print(re.search("the hook sees.*", text)[0])
    guide = Path(os.environ.get("PROJECT", ""), "docs/PORTING.md")
    if (
        guide.exists()
        and "`before_update`, which sees the average. To skip a step" not in guide.read_text()
    ):
        return print("the guide no longer gives this recipe")
    plain, got = (json.loads((lab.dir / it).read_text()) for it in ("plain.json", "got.json"))
    if (worst := max(abs(a - b) for a, b in zip(plain, got))) > 1e-5:
        return f"the step with the huge gradient was applied, and a weight differs from plain PyTorch's by {worst:.3f}"


main(case)

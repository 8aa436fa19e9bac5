"""An attribute that is None before and after an evaluation counts as changed, and halts the run.

Promise: ERRORS.md, "Values outside the state": the run halts if a value *changes*. PYTORCH.md: work of one group
         goes into `run.evaluating()`.
Trigger: a sample is generated as in litgpt's fine-tuning: `attention.kv_cache` is None, becomes a module, and is set
         to None again, all inside `run.evaluating()`.
Expected: the run finishes.
Got: it halts at the first sample, here step 10: "the loop has changed the model's `modules`".

--control generates without a cache.
"""

from user_lab import *

LIBRARY = """
    import torch

    class Attention(torch.nn.Linear):
        def __init__(self):
            super().__init__(4, 4)
            self.kv_cache = None

        def forward(self, x):
            return super().forward(x if self.kv_cache is None else self.kv_cache(x))

        def generate(self, x, with_cache):
            self.kv_cache = torch.nn.Identity() if with_cache else None
            sample = self(x)
            self.kv_cache = None
            return sample
"""

SCRIPT = """
    import sys, torch, spareline

    sys.path.append("site-packages")
    from library import Attention

    torch.manual_seed(0)
    model = Attention()
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))

    def step(batch):
        (loss := model(batch).square().mean()).backward()
        commit = run.step(loss)
        if commit and commit.step % 10 == 0 and run.is_main:
            with run.evaluating(), torch.no_grad():
                print("a sample:", model.generate(batch, "cache" in sys.argv)[0, 0].item())

    run.train(step, lambda _: torch.randn(8, 4), steps=25)
"""


def case(lab):
    (lab.dir / "site-packages").mkdir()
    lab.write("site-packages/library.py", LIBRARY)
    lab.write("train.py", SCRIPT)
    status, text = lab.call(
        "spareline", "run", "--dir", "r", "train.py", "none" if CONTROL else "cache"
    )
    if status:
        return need(
            re.search("the run has halted.*the loop has changed.*? on this host", text),
            text[-1500:],
        )[0]


main(case)

"""An EMA that is in `state` halts the run as unsaved, if `on_step` assigns its tensors anew.

Promise: PYTORCH.md, State: `on_step` may change entries of `state`, and tensors are restored in place "unless the
         script has replaced them". ERRORS.md: a correct script is not refused.
Trigger: `ema[name] = 0.9 * ema[name] + 0.1 * weight`, with default settings and no fault.
Got: "a tensor like `weight` outside the model changes during training", whose hint is to do what the script does.
Cause: Spareline itself keeps the replaced tensors, and then finds them on the heap. `kinds.of` leaves each state that
       it has read in a reference cycle, so those also take memory until the next garbage collection.

--control writes the average in place. --saves saves after every step, and a snapshot holds them too.
"""

from ledger_lab import *

SCRIPT = """
    import sys, torch, spareline

    torch.manual_seed(0)
    model = torch.nn.Linear(8, 8)
    ema = {name: it.detach().clone() for name, it in model.named_parameters()}

    def on_step(commit):
        for name, it in model.named_parameters():
            if "--control" in sys.argv:
                ema[name].lerp_(it.detach(), 0.1)
            else:
                ema[name] = 0.9 * ema[name] + 0.1 * it.detach()

    def step(batch):
        (loss := (model(batch) - 3).square().mean()).backward()
        run.step(loss)

    run = spareline.Run(model, torch.optim.AdamW(model.parameters()), state={"ema": ema}, on_step=on_step)
    run.train(step, lambda _: torch.randn(4, 8), steps=80)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    every = ["--checkpoint-every", 1] * ("--saves" in sys.argv)
    status, text = lab.call("spareline", "run", *every, "--dir", "r", "train.py", *sys.argv[1:])
    if status == 3 and "as an EMA does" in text:
        return "the run halted for an average that is in its state"
    need(status == 0, text[-1500:])


main(case)

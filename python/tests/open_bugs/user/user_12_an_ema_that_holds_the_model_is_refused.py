"""An EMA whose `state_dict` includes the trained model, as ema-pytorch's does, is refused if that has a batch norm.

Promise: PORTING.md, steps 3 and 4: an EMA belongs in `state`, and is updated in `after_update`.
         PYTORCH.md, State: buffers that a pass changes take the lowest group's values.
Trigger: exactly that port, with an EMA that has the model as its submodule `online_model`.
Expected: the run trains.
Got: "the loop changed `spareline.ema.online_model.1.running_mean` outside a commit". The hint says to put that module
     into the model, where it is already, and names no check to skip.

--control has a layer norm in place of the batch norm.
"""

from user_lab import *

SCRIPT = """
    import copy, sys, torch, spareline
    from torch import nn

    class Average(nn.Module):
        def __init__(self, model):
            super().__init__()
            self.online_model, self.averaged = model, copy.deepcopy(model).requires_grad_(False)

        def update(self):
            for mean, now in zip(self.averaged.parameters(), self.online_model.parameters()):
                mean.lerp_(now.detach(), 0.1)

    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), (nn.LayerNorm if "--control" in sys.argv else nn.BatchNorm1d)(4))
    ema = Average(model)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1), state={"ema": ema}, on_step=lambda _: ema.update())

    def step(batch):
        (loss := (model(batch) - batch).square().mean()).backward()
        run.step(loss)

    run.train(step, lambda _: torch.randn(8, 4), steps=5)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    status, text = lab.call("spareline", "run", "--dir", "r", "train.py", *sys.argv[1:])
    if status:
        return need(
            re.search("the loop changed `spareline.* outside a commit", text), text[-1500:]
        )[0]


main(case)

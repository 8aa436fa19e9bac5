"""With `divide_by`, the loss limits and the status use another loss than the step's.

Promise: D136 (docs/BAD-DATA.md:67): a step beyond `max_loss` or `loss_spike_factor` is not applied.
    D80 (docs/PYTORCH.md:87): with `divide_by`, the step's loss is the sum over all of its tokens.
Trigger: no fault. The groups' batches have different numbers of tokens, as in any fine-tuning.
    A token's usual loss is 2, and `max_loss` is 3.
    Batch 10: group 0 has 1,000 tokens of loss 3.8, and group 1 has 20 of loss 2. The step has 3.76.
    Batch 20: group 0 has 1,000 tokens of loss 2, and group 1 has 20 of loss 5. The step has 2.06.
    The control has the same two losses of a step, with equal numbers of tokens.
Expected: batch 10 is skipped, batch 20 is trained, and the status shows `commit.loss`.
Got: batch 10 commits with `commit.loss` 3.76, and batch 20 is skipped in both groups.
"""

import re

from data_lab import NotSetUp, main

SCRIPT = """
def load(batch_id):
    if sys.argv[1] == "even":
        tokens, loss = 510, {10: 3.7647, 20: 2.0588, 29: 2.0176}.get(batch_id.batch, 2.0)
    else:
        tokens = [1000, 20][batch_id.group]
        odd = {(0, 10): 3.8, (1, 20): 5.0, (1, 29): 2.9}
        loss = odd.get((batch_id.group, batch_id.batch), 2.0)
    return torch.full((tokens,), loss), batch_id.batch

model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)

def note(commit):
    batches = commit.stats["batches"].nonzero().flatten().tolist()
    record("steps", step=commit.step, loss=commit.loss, batches=batches, groups=commit.groups)

run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1e-7), on_step=note)

def train_step(batch):
    losses, number = batch
    loss = (losses + model.weight[0, 0]).sum()
    loss.backward()
    run.step(loss, divide_by=len(losses), stats={"batches": torch.eye(100)[number]})

run.train(train_step, load, steps=29)
"""


def case(lab, control):
    flags = "--groups 2 --min-groups 2 --set checks.max_loss=3"
    if lab.run(flags, "even" if control else "uneven"):
        raise NotSetUp(lab.tail())
    steps, seen = lab.steps(), []
    for it in (it for it in steps.values() if it["loss"] > 3):
        seen.append(f"step {it['step']} committed with commit.loss {it['loss']:.2f} > max_loss 3")
    if all(20 not in it["batches"] for it in steps.values()):
        seen.append("batch 20 of both groups was skipped, although its step's loss is 2.06")
    shown = float(re.findall(r"step 29/29 +loss ([\d.]+)", lab.output())[-1])
    if abs(shown - steps[29]["loss"]) > 0.01:
        seen.append(
            f"step 29 is shown with loss {shown}, and commit.loss is {steps[29]['loss']:.4f}"
        )
    return "; ".join(seen)


main(SCRIPT, case)

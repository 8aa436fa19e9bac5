"""Promise: BAD-DATA.md, "Any other error commits until a sample catches it". With `sample_share = 1`
every step is checked.
Trigger: the machine of group 0 begins to get NaN for a batch norm's running variance. Its gradients
do not depend on that. Two sound groups compute the same batches.
Got: every step commits, all groups take over the NaN, nobody is evicted, and the job exits 0 with a
model whose every output is NaN in eval mode.
Cause: `GroupResult::error` in `verification/review/compare.rs` compares only the gradient's norm and
sum. The lowest group's buffers are neither compared nor tested for finiteness, as loss and stats are.
Variants: `--finite` makes the variance 1,000 times too large. `--loss` does so with the loss that
`run.step` gets, so `Commit.loss` is wrong in every step.
"""

from tally_lab import *

BODY = """
model = torch.nn.Sequential(torch.nn.BatchNorm1d(8), torch.nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
def on_step(commit):
    if not run.is_warmup_pass:
        note("applied", step=commit.log_step, loss=commit.loss, var=model[0].running_var.max().item())
def train_step(batch):
    (loss := loss_of(batch)).backward()
    if has("nan"):
        model[0].running_var[3] = float("nan")
    if has("finite"):
        model[0].running_var[3] = 1000
    run.step(loss.detach() * (1000 if has("loss") else 1))
run = spareline.Run(model, optimizer, on_step=on_step)
run.train(train_step, loader, steps=20)
"""


def case(folder, is_control):
    run = {"groups": 3, "min_groups": 2, "checks.sample_share": 1}
    lab = joint_run(folder, is_control, BODY, machines=3, **run)
    reach(lab, 2)
    fault = next((it for it in ("finite", "loss") if f"--{it}" in sys.argv), "nan")
    if not is_control:
        lab.order(next(name for name, slot in lab.slots().items() if slot[0] == 0), fault)
    assert lab.told < 15
    finish(lab)
    wrong = [e for e in said(lab, "applied") if not (e["var"] < 100 and e["loss"] < 500)]
    last = said(lab, "applied")[-1]
    return verdict(
        wrong,
        f"{len({e['step'] for e in wrong})} checked steps committed wrong values on "
        f"{len({e['node'] for e in wrong})} workers; the last has variance {last['var']:.3g} "
        f"and loss {last['loss']:.3g}",
    )


main(case)

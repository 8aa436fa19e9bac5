"""An upgrade that is refused has already rewritten run.toml, so the old release cannot do what the refusal asks for.

Needs OLD_SITE: a folder with the unpacked wheel of commit bbd3c4f0.
Promise: D167. A coordinator that was killed refuses to start under a new release: "Start it once more with the old
release and end it with SIGTERM" (docs/RUNBOOK.md:242). D138: a refused request changes nothing.
Trigger: a `spareline run` of the old release is killed. The new release's `spareline run` is tried on its folder, and is
refused. The control leaves out that try.
Expected: the old release then resumes the run.
Got: the old release refuses run.toml. Neither release opens the run.
"""

from ops_lab import *


def case(lab):
    old = lab.old_release()
    lab.script("""
        model = nn.Linear(4, 1)
        loader = DataLoader(TensorDataset(torch.randn(64, 4), torch.randn(64, 1)), batch_size=4)
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

        def step(batch):
            time.sleep(0.1)
            (loss := (model(batch[0]) - batch[1]).square().mean()).backward()
            run.step(loss)

        run.train(step, loader, steps=60)
    """)
    job = lab.start("run", "--dir=r", "train.py", **old)
    at_step = lambda: (
        lab.cli("status", "--json", "--config=r/run.toml", **old)[1]
        .partition('"step":')[2]
        .partition(",")[0]
    )
    need(wait(lambda: int(at_step() or 0) >= 5), "the old release did not train")
    lab.kill(job)
    before = (lab.dir / "r/run.toml").read_text()
    if not CONTROL:
        status, text = lab.cli("run", "--dir=r", "train.py")
        need(status != 0, "the new release has resumed the run")
        print(f"the new release exits {status}: {text[-500:]}")
    print(
        "new lines in run.toml:",
        sorted(set((lab.dir / "r/run.toml").read_text().splitlines()) - set(before.splitlines())),
    )
    status, text = lab.cli("run", "--dir=r", "train.py", **old)
    print(f"the old release exits {status}: {text[:400]}")
    if status != 0:
        return "after a refused upgrade, the old release refuses the run too"


main(case)

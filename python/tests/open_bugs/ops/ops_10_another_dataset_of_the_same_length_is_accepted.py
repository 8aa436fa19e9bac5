"""A `DataLoader` over another dataset of the same length is accepted by `--from-store` and by a resume.

Promise: D38 (`--from-store` refuses another dataset, CHANGELOG.md:30) and D143 (a worker with other data is refused,
docs/CHANGES.md:59).
Trigger: train 10 steps on dataset "web". Then give `--from-store`, and a resume, the dataset "books", which has the same
length and no sample in common. The control gives "books" one sample more.
Expected: both are refused, as in the control.
Got: both train without a word, and begin "books" at sample 40, so its first 40 samples are passed over.
"""

from ops_lab import *


def case(lab):
    lab.script("""
        name, length, steps = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
        model = nn.Linear(4, 1)
        inputs = torch.randn(length, 4, generator=torch.Generator().manual_seed(len(name)))
        loader = DataLoader(TensorDataset(inputs, inputs.sum(1, keepdim=True), torch.arange(length)), batch_size=2)
        seen = lambda c: note(step=c.step, samples=c.stats["seen"].nonzero().flatten().tolist())
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01), on_step=seen)

        def step(batch):
            (loss := (model(batch[0]) - batch[1]).square().mean()).backward()
            run.step(loss, stats={"seen": torch.bincount(batch[2], minlength=101)})

        run.train(step, loader, steps=steps)
    """)
    lab.ok("run", "--dir=r", "--min-groups=2", "train.py", "web", 100, 10)
    accepted = []
    for name, flags in {
        "from-store": ["--dir=new", "--min-groups=2", "--from-store=r/store"],
        "resume": ["--dir=r"],
    }.items():
        status, text = lab.cli(
            "run", *flags, "train.py", "books", 101 if CONTROL else 100, 15, env={"NOTES": name}
        )
        samples = sorted({s for it in lab.notes(name) for s in it["samples"]})
        said = [it for it in text.splitlines() if "dataset" in it]
        print(f"{name}: exit {status}; samples of books {samples}; said {said[:1]}")
        accepted += [name] * bool(samples and not said)
    if accepted:
        return f"another dataset was accepted in silence by {' and by '.join(accepted)}"


main(case)

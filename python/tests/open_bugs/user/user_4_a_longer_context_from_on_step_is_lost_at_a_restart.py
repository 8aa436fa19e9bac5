"""`on_step` rebuilds a rotary table for a longer context. A new process gets the new length, but the old table.

Promise: PYTORCH.md, State: `on_step` may change "parameters and buffers" and "numbers, strings and flags on a module".
         GUARANTEES.md 1, and PYTORCH.md:10: the same command resumes the run.
Trigger: `model.max_seq_length = 16` in `on_step`, whose setter rebuilds a non-persistent buffer, as litgpt's does.
         Then a stop and a resume.
Expected: the run goes on as without the stop, or the change is refused when it is made.
Got: the change is accepted. After the resume every pass raises, sound batches are skipped, and the run halts.

With --silent the table also gets a new base, and the batches stay short for a while. Then the resumed run ends with
status 0 and other weights. --control has no stop.
"""

from user_lab import *

SCRIPT = """
    import json, sys, torch, spareline

    SILENT, steps = "--silent" in sys.argv, int(sys.argv[1])

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.out, self.base = torch.nn.Linear(4, 1), 100.0
            self.register_buffer("table", None, persistent=False)
            self.max_seq_length = 8

        @property
        def max_seq_length(self):
            return self._length

        @max_seq_length.setter
        def max_seq_length(self, length):
            self._length = length
            self.table = torch.outer(torch.arange(length), self.base ** -(torch.arange(4) / 4)).cos()

        def forward(self, batch):
            batch = batch[:, : 8 if SILENT else self.max_seq_length]
            return (self.out(batch * self.table[: batch.shape[1]]) - batch.sum(2, keepdim=True)).square().mean()

    torch.manual_seed(0)
    model, data = Model(), torch.randn(21, 2, 4, 16, 4)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    save = lambda name: json.dump(model.out.weight.flatten().tolist(), open(name, "w"))

    def after(step):
        if step == 5:
            model.base = 5000.0 if SILENT else model.base
            model.max_seq_length = 16

    if "plain" in sys.argv:
        for step in range(1, steps + 1):
            model(data[step - 1].flatten(0, 1)).backward()
            optimizer.step(), optimizer.zero_grad(), after(step)
        sys.exit(save("plain.json"))
    run = spareline.Run(model, optimizer, on_step=lambda commit: after(commit.step))

    def train_step(batch):
        (loss := model(batch)).backward()
        run.step(loss)

    run.train(train_step, lambda it: data[it.batch % 21, it.group], steps=steps)
    if run.is_main:
        print(f"after step {steps}: max_seq_length {model.max_seq_length}, rows in the table {len(model.table)}")
        save("got.json")
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    flags = [it for it in sys.argv if it == "--silent"]
    lab.ok("python", "train.py", 20, "plain", *flags)
    command = lambda steps: (
        "spareline",
        "run",
        "--min-groups",
        2,
        "--dir",
        "r",
        "train.py",
        steps,
        *flags,
    )
    if not CONTROL:
        status, text = lab.call(*command(10))
        if status and "`table`" in text:
            return print("the change was refused when it was made")
        need(status == 0, text[-1500:])
    status, text = lab.call(*command(20), seconds=170)
    print(
        *dict.fromkeys(
            it[:200] for it in text.splitlines() if re.search("after step 20:|^error|skipped", it)
        ),
        sep="\n",
    )
    if status:
        need("must match the size" in text, text[-1500:])
        return f"the resumed run cannot train a step, because its table has the first length again; the status is {status}"
    plain, got = (json.loads((lab.dir / it).read_text()) for it in ("plain.json", "got.json"))
    if (worst := max(abs(a - b) for a, b in zip(plain, got))) > 1e-4:
        return f"the resumed run trained with the old table, and a weight differs by {worst:.3f}; the status is 0"


main(case)

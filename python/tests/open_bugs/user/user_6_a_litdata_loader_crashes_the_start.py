"""A loader over litdata's `StreamingDataset`, which litgpt pretrains from, crashes inside Spareline.

Promise: DATA.md, Streams: "A loader over any other `IterableDataset`: every worker loads all batches and keeps every
         n-th. That is correct". ERRORS.md:4: Spareline's own errors end with a remedy.
Trigger: such a loader, passed to `run.train`. Its `load_state_dict` needs a real state, or its dataset's `state_dict`
         takes arguments. The script has two small classes of those shapes. --litdata uses litdata's own.
Expected: the run trains.
Got: `KeyError` from Spareline's `load_state_dict({})`, or `TypeError` from its `state_dict()`. Neither names a remedy.

--control uses a dataset and a loader without those methods.
"""

from user_lab import *

SCRIPT = """
    import sys, torch, spareline
    from torch.utils.data import DataLoader, IterableDataset

    class Numbers(IterableDataset):
        def __iter__(self):
            return iter(range(256))

    class Counted(Numbers):
        def state_dict(self, samples):
            return {"samples": samples}

        def load_state_dict(self, state):
            self.first = state["samples"]

    class Resumable(DataLoader):
        epoch = 0

        def state_dict(self):
            return {"epoch": self.epoch}

        def load_state_dict(self, state):
            self.epoch = state["epoch"]

    dataset, kind = Counted(), Resumable
    if "--litdata" in sys.argv:
        import litdata
        dataset, kind = litdata.StreamingDataset("data"), litdata.StreamingDataLoader
    if "--control" in sys.argv:
        dataset, kind = Numbers(), DataLoader
    loader = (kind if "own" in sys.argv else DataLoader)(dataset, batch_size=4)
    torch.manual_seed(0)
    model = torch.nn.Embedding(256, 2)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))

    def step(batch):
        (loss := model(torch.as_tensor(batch)).square().mean()).backward()
        run.step(loss)

    run.train(step, loader, steps=5)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    if "--litdata" in sys.argv:
        lab.env["LITDATA_DISABLE_VERSION_CHECK"] = "1"
        lab.ok(
            "python",
            "-c",
            "from litdata.streaming import Cache\nc = Cache('data', chunk_size=16)\nfor i in range(256): c[i] = i\nc.done(); c.merge()",
        )
    errors = []
    for loader in "own", "torchs":
        status, text = lab.call(
            "spareline", "run", "--dir", loader, "train.py", loader, *sys.argv[1:]
        )
        if status:
            errors.append(need(re.search("(KeyError|TypeError): .*", text), text[-1500:])[0])
    return "; and ".join(errors)


main(case)

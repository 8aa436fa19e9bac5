"""A bucket's checkpoints are written under another prefix than the one that `store` names.

Promise: N10 (a store is `s3://BUCKET/PREFIX`, with the files STORE/RUN/...) and D39 (a store may be
    moved or copied while the run is stopped).
Trigger: a prefix with `~`, `%`, `#`, `[`, `*` or a letter outside ASCII, such as `s3://lab/~alice/gpt`.
Expected: the objects lie under `~alice/gpt/`, where every other client of S3 looks. A store that
    another client has copied to such a prefix can be read.
Got: they lie under `%7Ealice/gpt/`. A copy or a backup of the named prefix gets nothing, and a store
    that was copied to such a prefix counts as empty.

--control leaves the `~` out.
"""

from outside_lab import CONTROL, Lab, bug, no_setup

TRAIN = """
import torch, spareline
torch.manual_seed(0)
model = torch.nn.Linear(8, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
def train_step(x):
    loss = model(x).square().mean()
    loss.backward()
    run.step(loss)
run.train(train_step, lambda batch: torch.randn(4, 8), steps=5)
"""

with Lab() as lab:
    home = "alice" if CONTROL else "~alice"
    env, s3 = lab.moto()
    s3.create_bucket(Bucket="lab")
    lab.write("train.py", TRAIN)
    if (
        lab.run(
            "out",
            "spareline",
            "run",
            "--dir",
            "run",
            "--store",
            f"s3://lab/{home}/gpt",
            "train.py",
            env=env,
        )
        != 0
    ):
        no_setup(lab.read("out"))
    keys = [it["Key"] for it in s3.list_objects_v2(Bucket="lab")["Contents"]]
    elsewhere = [key for key in keys if not key.startswith(f"{home}/gpt/")]
    print(
        f"{len(keys) - len(elsewhere)} of {len(keys)} objects are under {home}/gpt/; the first is {keys[0]}"
    )

    for key in keys:  # As `aws s3 sync` would move the store.
        s3.copy({"Bucket": "lab", "Key": key}, "lab", f"{home}/moved/" + key.split("/gpt/")[1])
    export = (
        "spareline",
        "checkpoint",
        "export",
        "model.safetensors",
        "--store",
        f"s3://lab/{home}/moved",
    )
    status = lab.run("export", *export, env=env)
    print(f"the export from the copy exits {status}: {lab.read('export').strip()[:300]}")
    if elsewhere or status != 0:
        bug("the store is not at the prefix that its URL names")

"""`--from-store` cannot go on in the same dataset once its augmentation has changed (D36, D37).

The remedies in the refusal all begin the data anew. With `--accepted`, the earlier run itself has
taken the change by `--new-settings`, so both runs have the same script. `--control` changes nothing.
"""

import sys

from epochs_lab import Lab, NotSetUp, main

SOURCE = """
class Noisy(torch.utils.data.Dataset):
    def __len__(self):
        return 400

    def __getitem__(self, index):
        return index + float(sys.argv[1]) * torch.randn(4), index

collate = lambda samples: torch.tensor([index for _, index in samples])
train(torch.utils.data.DataLoader(Noisy(), 4, collate_fn=collate), steps=int(sys.argv[2]))
"""


def case(lab: Lab, control: bool) -> str | None:
    noise = 1 if control else 2
    if lab.run("--groups 1", 1, 5):
        raise NotSetUp(lab.tail())
    if "--accepted" in sys.argv and lab.run("--groups 1 --new-settings", noise, 10):
        raise NotSetUp(lab.tail())
    store, lab.dir = lab.dir / "store", lab.out / "next"
    status = lab.run(f"--groups 1 --from-store {store}", noise, 15)
    return f"exit {status}: {lab.tail()[-600:]}" if status else None


main(SOURCE, case)

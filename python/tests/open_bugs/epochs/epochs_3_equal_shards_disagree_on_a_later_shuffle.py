"""Shards of equal length disagree on their second shuffle of the files (D52, D63).

The stream shuffles its files before each round through them, and crops long documents at a random
place. The shards reach each shuffle in the same read, but have drawn in different numbers of reads.
`--control` has no long documents.
"""

from collections import Counter

from epochs_lab import Lab, NotSetUp, main

SOURCE = """
import random
LONG = set(random.Random(0).sample(range(160), int(sys.argv[1])))

def documents(shard):
    while True:
        files = list(range(8))
        random.shuffle(files)
        for file in files[shard.index :: shard.count]:
            for document in range(file * 20, file * 20 + 20):
                if document in LONG:
                    random.randrange(100)  # Where to crop it.
                yield document

def build(shard):
    each = documents(shard)
    return (torch.tensor([next(each), next(each)]) for _ in iter(int, 1))

train(spareline.Stream(build), pause=0, steps=120)
"""


def case(lab: Lab, control: bool) -> str | None:
    if lab.run("--groups 2 --min-groups 2 --seed 1", 0 if control else 40):
        raise NotSetUp(lab.tail())
    seen = Counter(it for step in lab.steps().values() for it in step["ids"])
    times = [seen[file * 20] for file in range(8)]
    return f"three rounds trained the files {times} times" if times != [3] * 8 else None


main(SOURCE, case)

"""What a run is, and the record that it leaves. The other files share both."""

import json
import os
import random
import sys
import time
from dataclasses import dataclass
from pathlib import Path

# The model is that of the benchmark on capped links.
sys.path.append(str(Path(__file__).resolve().parents[1] / "capped_links"))

SYSTEMS = ("hardware", "direct", "stock", "torchft", "spareline")
#: A worker that freezes leaves this file, so that its machine freezes the launcher too.
LOST = "lost"


@dataclass(frozen=True)
class Spec:
    system: str
    groups: int = 2
    #: The workers of one group. They share a machine, and shard the model with FSDP2.
    ranks: int = 1
    #: Whether Spareline gives those workers native process groups, and not proxies.
    native: bool = False
    #: The groups' machines fill this many sites in turn, and spares go round. Spareline is told
    #: their zones, and `direct` adds up within each site first.
    sites: int = 1
    steps: int = 20
    #: The gradient of one machine.
    mib: int = 8
    #: The modelled time of a pass, for a batch of the mean size.
    compute_s: float = 1.5
    #: The mean of the exponential tail of the batches' sizes, as a share of `compute_s`.
    uneven: float = 0.03
    #: For the systems other than Spareline. Stock HSDP has one for each unit of FSDP2.
    buckets: int = 4
    #: Rank 0 of group 1 is killed in the middle of this step's pass.
    kill_at: int = 0
    #: From this step on, the passes of the worker that was rank 0 of group 0 take `slowdown` times
    #: as long.
    slow_at: int = 0
    slowdown: float = 1.3
    #: In the middle of this step's pass, the machines of every `lose_every`th group freeze for
    #: good. As in a power cut, they close no connection.
    lose_at: int = 0
    lose_every: int = 4

    @classmethod
    def parse(cls, words: list[str]) -> "Spec":
        """From a system's name, and fields as KEY=VALUE."""
        system, *fields = words
        spec = cls(system, **{k: json.loads(v) for k, v in (it.split("=") for it in fields)})
        if system not in SYSTEMS:
            raise ValueError(f"{system} is none of {', '.join(SYSTEMS)}")
        if spec.ranks < 1 or spec.mib % spec.ranks:
            raise ValueError("ranks must divide mib")
        if spec.sites < 1 or spec.groups % spec.sites:
            raise ValueError("sites must divide groups")
        if system in ("hardware", "torchft") and spec.ranks > 1:
            raise ValueError(f"{system} is run only with ranks=1")
        if system != "spareline" and (spec.kill_at or spec.lose_at):
            raise ValueError("only Spareline outlasts a kill or a loss")
        if spec.lose_at and not 2 <= spec.lose_every <= spec.groups:
            raise ValueError("lose_every must be from 2 to groups")
        if spec.native and (system != "spareline" or spec.ranks == 1):
            raise ValueError("native is for Spareline with several ranks")
        return spec

    def site_of(self, machine: int) -> int:
        is_spare = machine >= self.groups
        return machine % self.sites if is_spare else machine * self.sites // self.groups

    @property
    def shortest_pass_s(self) -> float:
        return self.compute_s * (1 - self.uneven)

    def pass_s(self, step: int, group: int) -> float:
        """Every system gets the same batches."""
        tail = random.Random(f"{step} {group}").expovariate(1)
        return self.shortest_pass_s + self.compute_s * self.uneven * tail


class Record:
    """A file of JSON lines. Each is written at once, so a kill loses none."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def write(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, "t": round(time.time(), 4), **fields})
        os.write(self._file, f"{line}\n".encode())


def read(folder: Path, pattern: str) -> list[dict]:
    """The whole lines of records and histories, each with the name of its file."""
    return [
        json.loads(line) | {"file": file.stem}
        for file in sorted(folder.glob(pattern))
        for line in file.read_text().splitlines()
        if line.startswith("{") and line.endswith("}")
    ]

"""Runs scripts/titan.py under `spareline run` and under torchrun, and reads what they leave."""

import json
import subprocess
import sys
from pathlib import Path

from cluster import Cluster, Lab, lines

from .shapes import SCRIPTS

SCRIPT = SCRIPTS / "titan.py"


class Titan(Cluster):
    """A run's folder. `options` are the script's."""

    def __init__(self, lab: Lab, name: str = "a", **options) -> None:
        super().__init__(lab.dir / name)
        self.out.mkdir()
        self._lab, self._options = lab, options
        packages = Path(sys.prefix) / "torchtitan"
        self.prefix = [
            "env",
            f"PYTHONPATH={packages}",
            "OMP_NUM_THREADS=1",
            "GLOO_SOCKET_IFNAME=lo",
        ]
        self._groups = options.get("groups", 2)
        self._ranks = 2 ** len(set(options.get("layout", "none").split("+")) - {"ep", "none"})

    def begin(self, flags: str = "", **changes) -> "Titan":
        self._options |= changes
        (self.out / "passes.jsonl").write_text("")
        shape = f"--groups {self._groups} --hosts-per-group {self._ranks}"
        self.launch(f"{shape} {flags}", SCRIPT, self.out, json.dumps(self._options))
        self._lab.started.append(self.launcher)
        return self

    def is_refused(self, after_step: int = 0) -> bool:
        """Waits for the end, which must be a success, or a refusal before any further step."""
        if (status := self.launcher.wait(200)) == 0:
            return False
        assert status != 3 and self.step() <= after_step, self.output()
        assert "BadInputError" in self.output() or "refused" in self.output(), self.output()
        return True

    def step(self) -> int:
        return max(self.commits(), default=0)

    def passes(self) -> list[dict]:
        return lines(self.out / "passes.jsonl")

    def rates(self) -> dict[int, float]:
        return {each["step"]: each["lr"] for each in self.passes()}

    def error_against_plain(self) -> float:
        """The largest relative difference from plain torchtitan on the samples of the step log."""
        (self.out / "log.json").write_text(json.dumps(log := self.log()))
        command = [*self.prefix, sys.executable, "-m", "torch.distributed.run", "--standalone"]
        command += ["--local-addr=127.0.0.1", f"--nproc-per-node={self._groups * self._ranks}"]
        command += [SCRIPT, self.out, json.dumps(self._options), "--plain"]
        subprocess.run(command, check=True, timeout=300)
        ours = _weights(self.out / f"spareline/checkpoint/export/step-{len(log)}")
        expected = _weights(self.out / f"plain/checkpoint/step-{len(log)}")
        return max(
            float((ours[name] - tensor).norm() / tensor.norm().clamp(min=1e-9))
            for name, tensor in expected.items()
        )


def _weights(folder: Path) -> dict:
    import torch
    from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

    dcp_to_torch_save(folder, file := folder.parent / "all.pt")
    return {name: tensor.float() for name, tensor in torch.load(file).items()}

"""Disks that hang, are slow or full, or behave as NFS does. disk.c describes each mode."""

import subprocess
from pathlib import Path

from .processes import Lab


def build_shim(source: Path, folder: Path) -> Path:
    shim = folder / source.with_suffix(".so").name
    subprocess.run(["cc", "-shared", "-fPIC", "-w", "-o", shim, source, "-ldl"], check=True)
    return shim


def faulty_disk(lab: Lab, mode: str, under: Path, sync_ms: int = 0) -> tuple[dict[str, str], Path]:
    """The variables that give a process this fault, and the file whose existence turns it on."""
    shim, flag = build_shim(Path(__file__).with_suffix(".c"), lab.dir), lab.dir / "fault"
    env = {"LD_PRELOAD": shim, "DISK_MODE": mode, "DISK_UNDER": under, "DISK_FLAG": flag}
    env["DISK_SYNC_MS"] = sync_ms
    return {name: str(value) for name, value in env.items()}, flag

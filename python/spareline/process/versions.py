"""What a machine runs, so that `spareline hosts` can name one that differs from the others."""

import os
import platform
from contextlib import suppress
from pathlib import Path

import torch


def of_machine() -> str | None:
    """Only a machine's first host tells. It does not start CUDA, which would break later forks."""
    if os.environ.get("LOCAL_RANK", "0") != "0":
        return None
    parts = [f"Python {platform.python_version()}", f"PyTorch {torch.__version__}"]
    with suppress(OSError):
        driver = Path("/sys/module/nvidia/version").read_text().strip()
        parts += [f"CUDA {torch.version.cuda}", f"driver {driver}"]
        if torch.distributed.is_nccl_available():
            parts.append("NCCL " + ".".join(map(str, torch.cuda.nccl.version())))
        files = Path("/proc/driver/nvidia/gpus").glob("*/information")
        models = {it.read_text().partition("\n")[0].removeprefix("Model:").strip() for it in files}
        parts += sorted(models)
    return ", ".join(parts)

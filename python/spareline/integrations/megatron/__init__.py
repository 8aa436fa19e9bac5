"""Megatron-Core under Spareline. docs/MEGATRON.md is the guide.

- `run` has the `Run` that a script uses, and `config` refuses what that cannot honour.
- `pretrain` finds the step of a loaded checkpoint, and refuses the options of Megatron's loop.
- `moving_out` loads an export into plain Megatron.
- `weights` gives the run the optimizer's masters, and fills Megatron's own weights from them.
- `places` says where each of those lies in the whole model.
- `buckets` lets the gradients leave during the backward pass.
- `graphs` has the CUDA graphs captured once the warm-up's checks have ended.
- `experts` moves the routers' biases by the loads of all groups.
"""

from spareline.integrations.megatron.moving_out import load_export
from spareline.integrations.megatron.run import MegatronRun

__all__ = ["MegatronRun", "load_export"]

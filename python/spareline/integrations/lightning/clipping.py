"""Whether Lightning must see the averaged gradient, or the run can clip in its place.

Lightning sees it through a hook on the optimizer, and any hook rules out the prepared update.
"""

from typing import Any

from lightning.pytorch import Callback, LightningModule
from lightning.pytorch.plugins import HalfPrecision, MixedPrecision, Precision

from spareline.integrations.hooks import overrides

_HOOKS = "on_before_optimizer_step", "configure_gradient_clipping", "clip_gradients"


def has_gradient_hooks(trainer: Any) -> bool:
    return (
        type(trainer.precision_plugin) not in (Precision, MixedPrecision, HalfPrecision)
        or any(overrides(trainer.lightning_module, LightningModule, hook) for hook in _HOOKS)
        or any(overrides(each, Callback, _HOOKS[0]) for each in trainer.callbacks)
    )


def clips_like_the_run(trainer: Any) -> bool:
    """To the bit. Lightning adds the norms in the optimizer's order, and a run in the model's."""
    if not trainer.gradient_clip_val:
        return True
    stepped = [id(each) for group in trainer.optimizers[0].param_groups for each in group["params"]]
    known, own = set(stepped), trainer.lightning_module.parameters()
    return (
        trainer.gradient_clip_val > 0
        and trainer.gradient_clip_algorithm in (None, "norm")
        and stepped == [id(each) for each in own if each.requires_grad or id(each) in known]
    )

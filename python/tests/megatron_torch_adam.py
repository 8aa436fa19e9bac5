"""Lets plain Megatron load its distributed optimizer when PyTorch's Adam stands in for that of
Transformer Engine. It would find no step count in a new one, and give all parameters one tensor."""

import megatron_backports  # noqa: F401

# isort: split
from megatron.core.optimizer.distrib_optimizer import DistributedOptimizer


def state_dict(self, original=DistributedOptimizer.state_dict):
    if not self.optimizer.state:
        self._init_optimizer_states_with_dummy_values()
    return original(self)


def load_state_dict(self, state, original=DistributedOptimizer.load_state_dict):
    original(self, state)
    for entries in self.optimizer.state.values():
        entries["step"] = entries["step"].clone()


DistributedOptimizer.state_dict, DistributedOptimizer.load_state_dict = state_dict, load_state_dict

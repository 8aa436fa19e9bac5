"""Starts real processes for the tests, which see them from outside.

| To start | Use |
|---|---|
| `spareline run`, and to read its record | `Cluster` |
| scripts or launchers beside one coordinator | `SecuredCluster`, `Machines` |
| several runs and commands in one folder | `Lab` |
| any nodes by hand, from a `run.toml` | `Nodes`, in a `Lab` |
| the batch script for Slurm | `slurm.Slurm`, in a `Lab` |

`switches`, `disk`, `power` and `network` have the faults that are no signals.
"""

from .launchers import Machines, SecuredCluster
from .nodes import Nodes
from .processes import PROGRAM, SPARELINE, Lab, children, free_port, is_running, wait
from .run import PATIENCE_S, SCRIPT, Cluster, lines

__all__ = [
    "PATIENCE_S",
    "PROGRAM",
    "SCRIPT",
    "SPARELINE",
    "Cluster",
    "Lab",
    "Machines",
    "Nodes",
    "SecuredCluster",
    "children",
    "free_port",
    "is_running",
    "lines",
    "wait",
]

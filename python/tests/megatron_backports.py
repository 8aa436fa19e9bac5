"""Megatron-Core needs Python 3.12, for a few small things. Import this before it to test on 3.11.

Its Muon also imports a module by a name that no release of emerging-optimizers has yet.
"""

import sys
import typing
import warnings
from enum import Enum
from importlib import import_module
from importlib.util import find_spec
from signal import Signals

from typing_extensions import override

if sys.version_info < (3, 12):
    typing.override, warn = override, warnings.warn
    warnings.warn = lambda *args, skip_file_prefixes=(), **kwargs: warn(*args, **kwargs)
    # Python 3.11.2 pickles a member by `getattr`, which Megatron refuses in a checkpoint.
    Enum.__reduce_ex__ = lambda member, _: (type(member), (member.value,))
    Signals.__reduce_ex__ = Enum.__reduce_ex__  # These would go by their global names.
if find_spec("emerging_optimizers") and not find_spec("emerging_optimizers.legacy_soap"):
    sys.modules["emerging_optimizers.legacy_soap"] = import_module("emerging_optimizers.soap")

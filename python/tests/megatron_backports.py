"""Megatron-Core needs Python 3.12, for two small things. Import this before it to test on 3.11."""

import sys
import typing
import warnings

from typing_extensions import override

if sys.version_info < (3, 12):
    typing.override, warn = override, warnings.warn
    warnings.warn = lambda *args, skip_file_prefixes=(), **kwargs: warn(*args, **kwargs)

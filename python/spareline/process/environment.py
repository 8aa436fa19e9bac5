"""Sets variables of the environment beside threads that may be reading others."""

import os

from spareline._native import reserve_variable


def set_variables(**values: str) -> None:
    """`os.environ` alone may free the array that another thread's `getenv` is going through."""
    for name, value in values.items():
        reserve_variable(name)
        os.environ[name] = value

"""The `spareline` command, under the name that the entry points of earlier installs have."""

from _spareline_command import main

__all__ = ["main"]

"""Spareline under other libraries' trainers. Each subpackage needs the extra of its name."""

from spareline.integrations.hooks import at_commit

__all__ = ["at_commit"]

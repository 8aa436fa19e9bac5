"""Errors that name a cause and a remedy, as the command's do."""

from spareline._native import SparelineError


def refusal(cause: str, hint: str) -> SparelineError:
    return SparelineError(f"{cause}\n\nhint: {hint}")

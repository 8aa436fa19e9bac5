"""Errors that name a cause and a remedy, as the command's do."""

from spareline._native import BadInputError


def refusal(cause: str, hint: str) -> BadInputError:
    return BadInputError(f"{cause}\n\nhint: {hint}")

"""Carries out the host's tasks with the user's model and optimizers."""

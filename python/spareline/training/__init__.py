"""Carries out the host's tasks with the user's model and optimizers.

- `loop` runs every pass, and is the place to start. `position` says where it is.
- `tasks` answers those that need no pass.
- `entry` gives each pass its step and its `modes`, and in a meeting the `first_values`.
- `feed` and `extra_batches` load the batches, and `link` talks to the host.
- `trainer` does the arithmetic, with `update`, `settings`, `metrics`, `floats` and `seed`.
- `warmup`, `meeting` and `takeover` are the stages that are no part of a usual step.
- `deputy` answers `run.is_main` inside `on_step`.
- `follow_up`, `evaluation` and `crashes` report on what the script does between two passes.
- `batches` and `adapter` are handed to a script's `for` loop, and to a library's trainer.
"""

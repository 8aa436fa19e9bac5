"""A trainer whose best model is that of step 4, where one group's evaluation or save is silent."""

import json
import sys
import time
from pathlib import Path

from test_trainer_records import Climb

out, library, silent = Path(sys.argv[1]), *sys.argv[2:]


def hang(step: int) -> None:
    if step == 4 and not (out / "struck").exists():
        (out / "struck").touch()
        while not (out / "evaluated-6").exists():
            time.sleep(0.1)
        (out / "woke").touch()


def evaluate(step: int, is_main: bool) -> None:
    (out / f"evaluated-{step}").touch()
    if silent == ("main" if is_main else "other"):
        hang(step)
    while library == "shared" and step == 4 and not (out / "struck").exists():
        time.sleep(0.1)  # This group must not take the other's share too.


def with_two_batches(trainer) -> None:
    trainer.eval_dataset *= 2 * trainer.args.eval_batch_size


climb = Climb(out / "model", 20, aim=4, patience=3, while_evaluating=evaluate)
if silent == "save":
    climb = climb._replace(while_saving=hang)
if library == "lightning":
    result = climb.lightning(min_steps=8)  # Step 4 then ends an epoch.
elif library == "shared":
    result = climb.huggingface(prepare=with_two_batches)
else:
    result = climb.huggingface()
(out / "result").write_text(json.dumps(result))

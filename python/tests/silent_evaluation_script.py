"""A trainer whose best model is that of step 4, where one group's evaluation is silent."""

import json
import sys
import time
from pathlib import Path

from test_trainer_records import Climb

out, library, silent = Path(sys.argv[1]), *sys.argv[2:]


def evaluate(step: int, is_main: bool) -> None:
    (out / f"evaluated-{step}").touch()
    if step == 4 and is_main == (silent == "main") and not (out / "struck").exists():
        (out / "struck").touch()
        while not (out / "evaluated-6").exists():
            time.sleep(0.1)
        (out / "woke").touch()


climb = Climb(out / "model", 20, aim=4, patience=3, while_evaluating=evaluate)
# Under Lightning, step 4 then ends an epoch.
result = climb.huggingface() if library == "huggingface" else climb.lightning(min_steps=8)
(out / "result").write_text(json.dumps(result))

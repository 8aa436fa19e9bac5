"""One recipe in each part of a run's life: `titan_moving_script.py OUT PART MODEL LAYOUT [STEPS]`.

`before` and `whole` are plain torchtitan, which follows OUT/log.json. Spareline goes on from the
checkpoint of `before`, `convert` makes one of Spareline's, and `after` is plain torchtitan again.
"""

import json
import sys
from pathlib import Path

import titan_script


def recipe(out: Path, folder: str, model: str, layout: str):
    config = titan_script.recipe(out / folder, model, layout, ["long-schedule"])
    config.checkpointer.last_save_model_only = folder != "moving" or "before" not in sys.argv
    return config


if __name__ == "__main__":
    titan_script.init_logger()
    titan_script.torch.Tensor.bfloat16 = titan_script.torch.Tensor.float
    out, (part, model, layout, *steps) = Path(sys.argv[1]), sys.argv[2:]
    config = recipe(out, "whole" if part == "whole" else "moving", model, layout)
    if part in ("before", "whole"):
        titan_script.run_plain(config, json.loads((out / "log.json").read_text()))
    elif part == "spareline":
        titan_script.run_with_spareline(config, out, per_group=False)
    elif part == "convert":
        from spareline.integrations.torchtitan import write_checkpoint

        write_checkpoint(
            config, out / "all.safetensors", out / f"moving/checkpoint/step-{steps[0]}"
        )
    else:
        config.training.steps = int(steps[0])
        (trainer := config.build()).train()
        trainer.close()

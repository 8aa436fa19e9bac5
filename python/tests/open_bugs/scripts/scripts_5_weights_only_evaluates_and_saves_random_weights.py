"""Hugging Face: a run --from-store --weights-only evaluates the script's random weights, logs that, and saves them. No fault.

Promise: D36 (the run begins with the checkpoint's weights), D108 (`eval_on_start` keeps its meaning), and
    docs/TRAINERS.md: what rank zero does at the start is done on the initial weights.
Trigger: `eval_on_start=True` with --weights-only, and a callback that keeps the model of each evaluation.
    --control: the script loads the same weights itself.
Expected: step 0 has the first run's last eval_loss and weights.
Got: status 0. The history has the untrained model's loss for step 0, and `model-0` has random weights.
"""

from safetensors.torch import load_file
from scripts_lab import CONTROL, Lab, differences, verdict

SCRIPT = """
import os, torch, transformers
from safetensors.torch import load_file
from scripts_lab import final
from spareline.integrations.huggingface import Trainer, TrainingArguments
OUT = os.environ["OUT"]

class Net(torch.nn.Linear):
    def forward(self, x, labels):
        return {"loss": (super().forward(x) - labels).square().mean()}

class Keep(transformers.TrainerCallback):
    def on_evaluate(self, args, state, control, **_):
        trainer.save_model(f"{OUT}/model-{state.global_step}")

torch.manual_seed(0)
model, data = Net(4, 1), [{"x": x, "labels": x.sum()[None] + 3} for x in torch.randn(64, 4)]
if os.environ["CONTROL"] and OUT == "tuned":
    model.load_state_dict(load_file("first/model-20/model.safetensors"))
args = TrainingArguments(OUT, max_steps=20, learning_rate=0.3, eval_strategy="steps", eval_steps=20, eval_on_start=True,
                         save_strategy="no", report_to=[], use_cpu=True, disable_tqdm=True)
trainer = Trainer(model, args, train_dataset=data, eval_dataset=data, callbacks=[Keep()])
trainer.train()
final(losses={it["step"]: it["eval_loss"] for it in trainer.state.log_history if "eval_loss" in it})
"""
SHAPE = "--spares", 0, "--min-groups", 2

with Lab(SCRIPT) as lab:
    if lab.run(*SHAPE, OUT="first") != 0:
        lab.no_setup("the first run failed")
    trained = lab.final()["losses"][20]
    origin = [] if CONTROL else ["--from-store", "run/store", "--weights-only"]
    if lab.run(*SHAPE, *origin, dir="second", OUT="tuned") != 0:
        lab.no_setup("the second run failed")
    bugs, saved = [], lab.dir / "tuned/model-0/model.safetensors"
    if differences(logged := lab.final()["losses"].get(0, trained), trained, 1e-3):
        bugs.append(f"step 0 has the eval_loss {logged:.3f}, but its weights give {trained:.3f}")
    if saved.exists():
        bugs += differences(
            load_file(saved), load_file(lab.dir / "first/model-20/model.safetensors")
        )
    verdict(bugs)

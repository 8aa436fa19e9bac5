"""Either trainer, with the rate and the length on the command line. It notes samples and rates."""

import json
import sys
from pathlib import Path

import trainer_faults


def note(out: Path, step: int, optimizer, rows: list) -> None:
    rate = f"{optimizer.param_groups[0]['lr']:.9e}"
    with open(out / "noted.jsonl", "a", buffering=1) as file:
        for row in rows:
            file.write(json.dumps([step, rate, *row]) + "\n")


def noting_trainer(library, out: Path) -> type:
    import transformers

    class Rates(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, args, state, control, optimizer, **_):
            note(out, state.global_step + 1, optimizer, [["update"]])

    class Noting(library.Trainer):
        def train(self):
            self.add_callback(Rates)
            return super().train()

        def training_step(self, model, inputs, *more):
            note(out, self.state.global_step + 1, self.optimizer, inputs["input_ids"].tolist())
            return super().training_step(model, inputs, *more)

    return Noting


def noting_module(out: Path, rate: float):
    import lightning_script

    class Noting(lightning_script.Classifier):
        def training_step(self, batch, batch_idx):
            note(out, self.global_step + 1, self.trainer.optimizers[0], batch[0].tolist())
            return super().training_step(batch, batch_idx)

        def on_before_optimizer_step(self, optimizer):
            note(out, self.global_step + 1, optimizer, [["update"]])

    return Noting(rate=rate)


def huggingface(out: Path, rate: float, steps: int) -> None:
    import huggingface_script as script

    library = script.huggingface
    options = {"trainer": noting_trainer(library, out), "learning_rate": rate, "max_steps": steps}
    trainer = script.build(library, out / "model", [script.StepRecorder(out)], **options)
    trainer.train()
    trainer.save_model()


def lightning(out: Path, rate: float, steps: int) -> None:
    import lightning_script as script

    class Finish(script.pl.Callback):
        def on_train_batch_end(self, trainer, module, outputs, batch, batch_idx):
            if batch_idx % script.ACCUMULATION == script.ACCUMULATION - 1:
                trainer.should_stop = trainer_faults.should_finish(out)

    trainer = script.build(script.SparelineStrategy(), out / "model", [Finish()], max_steps=steps)
    script.fit(trainer, noting_module(out, rate), shuffle=True)
    trainer.save_checkpoint(out / "model/final.ckpt")


if __name__ == "__main__":
    train = {"huggingface": huggingface, "lightning": lightning}[sys.argv[1]]
    train(Path(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4]))

"""The Hugging Face Trainer. Only the import differs."""

from transformers import TrainerCallback

import llama
import record

if record.IS_PLAIN:
    from transformers import Trainer, TrainingArguments
else:
    from spareline.integrations.huggingface import Trainer, TrainingArguments


class Stopwatch(TrainerCallback):
    def on_step_begin(self, args, state, control, **_) -> None:
        is_warmup = not record.IS_PLAIN and trainer.run.is_warmup_pass
        record.note_pass(state.global_step + 1, is_warmup=is_warmup)


arguments = TrainingArguments(
    str(record.OUT / "trainer"),
    max_steps=record.STEPS,
    per_device_train_batch_size=llama.BATCH,
    per_device_eval_batch_size=llama.BATCH,
    gradient_accumulation_steps=llama.MICROBATCHES,
    max_grad_norm=llama.CLIP_NORM,
    train_sampling_strategy="sequential",
    logging_steps=10,
    eval_strategy="steps",
    eval_steps=record.EVALUATE_EVERY,
    save_strategy="no",
    ddp_find_unused_parameters=False,
    disable_tqdm=True,
    report_to="none",
    use_cpu=True,
)
first = record.sample(model := llama.build_model())
trainer = Trainer(
    model,
    arguments,
    train_dataset=llama.TRAINING,
    eval_dataset=llama.VALIDATION,
    optimizers=llama.build_optimizer(model),
    callbacks=[Stopwatch()],
)
trainer.train()
if trainer.is_world_process_zero():
    record.save_change(record.sample(model) - first)

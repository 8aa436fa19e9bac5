"""Hugging Face: accelerator.sync_gradients is true in every micro-batch, so the weights differ. No fault.

Promise: D104. docs/HUGGINGFACE.md, overrides of compute_loss and training_step "are called as usual".
Trigger: gradient_accumulation_steps=5, and a compute_loss that adds a penalty once for each optimizer step,
    under `if self.accelerator.sync_gradients`. --control: no accumulation.
Expected: the weights of DDP. All samples are equal, so their order cannot matter.
Got: the penalty counts five times. Nothing is refused, and the job exits 0.
"""

import math

import trainers_lab as lab

SCRIPT = (
    lab.HF
    + """
class Penalized(Trainer):
    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        loss = super().compute_loss(model, inputs, return_outputs, num_items_in_batch)
        if self.accelerator.sync_gradients:
            loss = loss + 0.1 * self.model.lm_head.weight.square().sum()
        return loss

args = arguments(max_steps=8, gradient_accumulation_steps=1 if CONTROL else 5, optim="sgd", learning_rate=0.3)
trainer = Penalized(llama(), args, train_dataset=Text(80, same=True))
loss = trainer.train().training_loss
if trainer.is_world_process_zero():
    say("final", loss=loss, head=size([trainer.model.lm_head.weight]))
"""
)

plain, ours = lab.plain("plain", SCRIPT), lab.spareline("ours", SCRIPT)
expected, got = plain.final(), ours.succeeds().final()
print(f"DDP:       {expected}\nSpareline: {got}")
lab.verdict(
    []
    if math.isclose(got["head"], expected["head"], rel_tol=1e-3)
    else ["the weights differ from those of DDP"]
)

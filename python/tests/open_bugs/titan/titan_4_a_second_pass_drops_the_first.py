"""Megatron: of two run.forward_backward() calls in one step, only the last is trained on, in silence. No fault.

Promise: D117, docs/MEGATRON.md:58: the weights are those of plain Megatron. The guide says to put
    run.forward_backward in place of the schedule, and to remove zero_grad_buffer().
Trigger: a step that calls the schedule once for each of two batches, as for two sequence lengths.
    --control: one call.
Expected: plain Megatron's gradient norms, or a refusal.
Got: the norms of the second batch alone.
"""

import titan_lab as lab

LOOP = """
def batches(number):
    return [recipe.microbatches(number, part) for part in range(PARTS)]
if args.plain:
    for number in range(args.steps):
        optimizer.zero_grad()
        chunks[0].zero_grad_buffer()
        for tokens in batches(number):
            get_forward_backward_func()(model=chunks, **recipe.schedule_arguments(tokens, chunks))
        say("step", step=number + 1, norm=optimizer.step()[1])
        scheduler.step(1)
    dist.destroy_process_group()
else:
    run = MegatronRun(chunks, optimizer, scheduler, increment=1)
    def train_step(parts):
        reports = [it for tokens in parts for it in run.forward_backward(**recipe.schedule_arguments(tokens, chunks))]
        if commit := run.step(recipe.loss_of(args, reports)):
            say("step", step=commit.step, norm=commit.grad_norm)
    run.train(train_step, lambda it: batches(it.batch), steps=args.steps)
""".replace("PARTS", "1" if lab.CONTROL else "2")
script = lab.HEAD + lab.BUILD + LOOP
plain, job = (
    lab.plain("plain", "--steps=3", script=script),
    lab.spareline("run", "--steps=3", script=script),
)
if job.wait() != 0:
    if job.said("step") or "BadInputError" not in job.output:
        lab.no_setup("the job failed", job)
    lab.verdict([])
got, expected = job.by_step("norm"), plain.succeeds().by_step("norm")
print(f"plain:     {expected}\nSpareline: {got}")
lab.verdict(
    [f"step 1 has a gradient norm of {got[1]:.4f}, where plain Megatron has {expected[1]:.4f}"]
    if abs(got[1] / expected[1] - 1) > 1e-4
    else []
)

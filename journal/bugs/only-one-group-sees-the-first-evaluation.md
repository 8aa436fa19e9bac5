# Only one group sees the first evaluation

Ids: 9c8-files-3. Found by the independent test of the trainers' files.

**How it showed.** A callback noted the loss of `eval_on_start`, and `compute_loss` read it. The groups trained on different losses, and the job exited 0.

**Cause.** Before the loop, only the elected process called `on_log` and `on_evaluate`.

**Fix.** Every process calls the script's hooks. In all but the elected one, `save_model` and `save_pretrained` write nothing, and the reporters are left out.

**Tests.** `test_a_new_process_sees_the_first_evaluation_but_saves_nothing`, in `test_trainer_files.py`.

**Cost.** A hook that writes by other means, such as `torch.save`, must ask whether it is process zero, as under DDP.

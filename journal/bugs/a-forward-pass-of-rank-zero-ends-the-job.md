# A forward pass of rank zero ends the job

Ids: 9c8-files-4. Found by the independent test of the trainers' files.

**How it showed.** A Lightning start hook ran a model with BatchNorm on rank zero. The job exited 1 at each start, with a hint to set a seed.

**Cause.** Only the elected process's running statistics changed, so the initial states differed.

**Fix.** If the script has a start hook, the elected process writes those statistics into the trainer's folder, and the others load them. Undoing the change instead would lose a calibration that all ranks make.

**Tests.** `test_a_new_process_gets_rank_zeros_initial_statistics`, in `test_trainer_files.py`.

**Cost.** In a new run the others wait for that file for up to 30 s. Such a script is still refused without the file, with a sharded model, or if it changes other buffers.

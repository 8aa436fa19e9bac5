# A callback's saved count loses a pass

Id: 9c8-repeats-3. The independent test of the trainers' fixes found it.

**How it showed.** A callback counted in `on_train_batch_start` and had a `state_dict`. It ended one step short for each new main process, resume and rewind.

**Cause.** A process loads the records after its commit. They are those of the step before, and overwrote what the pass had counted.

**Fix.** What the pass has added with `+=` is added to the loaded value. A group that is given a step again takes that step's pass too, if its own count had been the loaded one.

**Test.** `test_a_saved_count_has_the_pass_before_the_records_are_loaded` and `test_a_step_that_is_given_again_is_counted_once`.

**Left.** A `load_state_dict` that copies into the tensor in place still loses that pass, and so does a list. So does a count whose main process dies before it has recorded the step, unless that step has work that is given to the next group.

# A repeated start hook resets a sum, but not its count

Id: 9c8-repeats-1. The independent test of the trainers' fixes found it. The fix that keeps a callback's counts had caused it.

**How it showed.** After a kill of the main process, a callback's mean of ones was 0.4.

**Cause.** The second call of the start hook kept only an integer that had moved. A sum that began as 0 and had become a float or a tensor was reset, and so was any tensor if the hook asked for the rank.

**Fix.** Any number or tensor that has moved since the first call stays. The mean was then 1.025: taking back a thrown-away pass replaced the tensor by a copy, so the repeat of `on_train_batch_end` set back the wrong one. A tensor is now restored in place.

**Test.** `test_a_sum_of_tensors_stays_with_its_count` and `test_a_step_that_is_given_again_is_counted_once`.

**Left.** A NumPy array, and a list of anything but numbers, still start anew.

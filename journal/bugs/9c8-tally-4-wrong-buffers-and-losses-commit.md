# A faulty machine's buffers and loss commit

Ids: 9c8-tally-4. Found by the independent check of the clients' record.

**How it showed.** One machine got NaN for a batch norm's variance. Every step was checked, all groups took the NaN, and the job exited 0. A variance or a loss that was 1,000 times too large passed too.

**Cause.** The buffers were in no test of finiteness, and checks compared only gradients.

**Fix.** A pass that leaves a NaN in a buffer that had none counts as not finite. Checks also compare each rank's loss and the norm of its buffers.

Three limits keep sound scripts from false alarms. An infinity is no failure, since masks and observers have those. A host reports the two numbers only if its warm-up has repeated them and its `stats`, since a buffer may hold a time. Differences are shares of at least 1, since a loss whose terms cancel out is all rounding.

**Tests.** `test_a_new_nan_in_a_buffer_spoils_the_pass`, `the_loss_and_the_buffers_are_compared_if_both_results_have_them`.

**Cost.** One more read of the buffers in each pass, with no further wait for a GPU, and 9 bytes in a rank's summary. A script that means to write a first NaN into a buffer has that batch skipped. A small error hides beside a large buffer.

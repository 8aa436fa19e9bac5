# A loader's workers start anew although a buffer stays the same

Ids: 9c8-late-3. Found by the independent test of the fixes.

**How it showed.** A dataset held a constant buffer of the model, such as a noise schedule. Its workers were started anew, and the warning advised `host_local("]")`.

**Cause.** The fix of 9c8-recipes-2 counts writes, and each pass writes the committed values to all buffers.

**Fix.** After a write, the tensor's digest decides. The warning names the tensor.

**Test.** `test_a_write_of_the_same_values_is_no_change`.

**Cost, and what stays.** Each watched tensor of up to 64 MiB is read at each search and after each write. A larger one still goes by the count.

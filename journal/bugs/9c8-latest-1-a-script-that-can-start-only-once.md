# A script that can start only once is restarted for ever

Id: 9c8-latest-1. Found by the independent test of the last fixes. It came with [the fix of an outage in the set-up](9c8-everyday-5-an-outage-that-ends-the-workers.md).

**How it showed.** A script called `os.mkdir("out")`. After its only worker was killed, each new one raised `FileExistsError`, and the job never ended. It used to exit 1 after `step_retry_s`.

**Cause.** Every `OSError` that ended a process counted as an outage of the data.

**Fix.** An error does not count if it says that something is in the way: a file, a folder that is not empty, or a port.

**Test.** `test_a_script_that_can_start_only_once_is_not_taken_for_an_outage`.

**What is left.** A file that was deleted for good looks like one that is away, so a job that has trained waits for it.

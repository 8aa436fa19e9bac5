# A hung save holds all groups for 30 minutes

Id: 9c8-K44, earlier known-16. It was a known issue.

**How it showed.** Under Hugging Face and Lightning, the main process hung in a save, and nothing committed for `user_code_s`.

**Cause.** The trainers declared that time for every block of the main group.

**Fix.** A step's first owner declares only what its state takes at 100 MB/s, and at least 2 s. If it then stays silent, the next group repeats the work. The records fence the first one's save.
Work that takes longer than declared doubles its time for all later main processes. So a sound save that is slow and silent costs one repeat, and not one in each step.

**Left.** The repeat is waited for, since a save or an evaluation that is always silent would otherwise never count. So are the last step, a new main process's start hooks, and a writer that cannot be fenced.
`test_a_hang_in_the_repeat_of_an_evaluation_is_left_behind` stays an expected failure.

**Test.** `test_a_silent_evaluation_is_left_behind_and_costs_no_save`, with a hang in the save.

**Cost.** The first silent upload of over `late_max_s` evicts the main group, and its hooks run in two processes. `run.evaluating(seconds=...)` avoids that. A hang that ends by itself lengthens later waits.

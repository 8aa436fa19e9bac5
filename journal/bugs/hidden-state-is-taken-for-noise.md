# Hidden state is taken for noise

Ids: samples-b1, noise-d1, and samples-b2.

**How it showed.** From step 5 on, each pass multiplied its inputs by the next number of an `array.array`. After a kill the job ended with status 0 and other weights.

**Cause.** Each host differed from its own earlier result, and the leader took any such difference for the kernels' noise, whatever its size.

**Fix.** Noise is small and has no direction. The step is retried while all repeats move the norm one way, or while two groups differ from themselves by over 25% of their whole gradient. After six retries the run halts.
A difference of over 25% is never excused by the noise of earlier steps, but only after three retries. With the remembered noise, one low measurement excused everything from then on.

**Not built.** Noise that begins late is not suspect. A run may have had no check before, and a router's near ties can begin at any step.

**Tests.** `passes_that_drift_or_differ_widely_are_not_taken_for_noise`, and `test_state_that_each_pass_advances_is_not_taken_for_noise`, which was the expected failure.

**Cost.** Real noise moves one way by chance, so measuring it takes a second retry in up to half of the cases. Kernels that change a whole gradient by over 25% halt the run, unless `tolerance` is raised or `sample_share` is 0.

**Attack.** Its author tried 2 to 6 groups and 20 seeds for each of five shapes. All 100 runs with a drift of 3% a second halted before a commit. So did 99 of 100 with random factors of up to three, and the last halted one step later.
None of 100 runs with noise of 5% halted. But with six groups, 8 of 60 such runs evicted a sound host, also without this fix: two repeats had been close by chance. A conviction that is within a hundred times the measured noise now waits for three retries,
and 1 of those 60 runs still evicts one (`undeclared_noise_halts_the_run_names_its_size_and_seldom_costs_a_host`). With twelve groups, 6 of 60 do.

A second reader let a drift raise the norm of one batch and lower that of another, as a schedule of the script's own may. That passed for noise (noise-d1), because all batches had to move one way.
Each batch now has a direction of its own (`a_drift_whose_direction_depends_on_the_batch_is_not_taken_for_noise`), so real noise needs a further retry somewhat more often.

**Exact kernels (samples-b2).** A value that makes the passes differ a little, and in no direction, gives the same results as noisy kernels. But a host may know that it has none: its warm-up passes gave the very same gradient,
and it runs on a CPU or in deterministic mode. It now says so with each gradient (`Summary::may_be_noisy`). If all hosts of a step do, no difference from themselves passes for noise or is remembered as such, and the run halts after six retries.
Two results that agree end the dispute only if every host has also repeated its last one, so neither chance nor a fault that has passed decides it.
The tests are `hosts_with_exact_kernels_have_no_noise_whenever_the_leader_changes`, `two_hosts_with_exact_kernels_that_err_for_a_while_halt_nothing_and_excuse_nobody`, and the case `late-wobble` of the Python test above, which was the expected failure.
The messages and the log gain a flag. A run on CPUs whose passes begin to vary by more than `tolerance` after an exact warm-up now halts, and so do two faulty machines that both keep varying. It has not run on a real GPU.

A further reader ran 2,472 noisy runs with 2 to 12 groups, half of them with one host that claims to be exact. None halted or skipped a batch, and none needed over four retries. With six groups or more, 45 of 1,236 evicted a sound host, as above.
The tests' noisy scripts either differ in the warm-up or stay below a tenth of the tolerance. By reading, only the simulated workloads take the flag's default, and they are exact.
`test_a_gpu_claims_exact_kernels_only_in_deterministic_mode` now covers the claim on the fake GPU. The new expected failure demands the same weights as the old one, whose case must now halt.
One host that may be noisy keeps the rule off for its step, because the others may have repeated their warm-up by chance.

**What stayed open: samples-b2 with kernels that may be noisy.** Let a correct script's kernels add, in each pass, the error that the hidden value adds in the other script. Every gradient is then the same in both runs, and so is all that a host can measure of one.
A rule that halts the one halts the other, which the documents promise to train. Further information does not separate them:

- An exact warm-up, or exact earlier checks, do not bind a GPU. PyTorch and its libraries choose kernels by the batch's shape, and a router's near ties can begin at any step.
- Switching deterministic mode on for a retry makes some operators raise, and custom kernels ignore it. So passes that still differ show nothing.
- New processes differ from older ones only as much as those do from themselves, so their age shows nothing either.

The operator can separate them, by running in deterministic mode from the start. The expected failure was `test_hidden_state_beside_noisy_kernels_halts_the_run_until_it_is_declared`.

**Later.** [Noise is now declared](../declared-noise.md), which closes samples-b2 down to the tolerance, and replaces the rules above.

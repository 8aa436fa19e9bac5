# Noise explains an error of eight times

Ids: sums-d1, stops-e2, stops-e5, and reader-e1.

**How it showed.** In the simulator, two groups had kernels with a noise of up to 5%, and both erred grossly for a while. One machine then went on with gradients that were too large by a fixed factor, but no outliers.
Of 40 seeds, the step committed in 25 with a factor of 4, in 6 with a factor of 8, and in none with 16 or 64.

**Cause.** A difference counts as noise up to ten times the measured noise, and is taken as a share of the larger gradient. That share is at most 1 for any error in size, so a noise of 9% between two passes explains a factor of 8.
The rule is older than [noise2-d1](varying-gross-errors-pass-for-noise.md): after one gross error of the other machine, a factor of 4 commits in 6 of 40 seeds, with and without that fix.
But the gross results used to keep this dispute open, whether the later ones were right or wrong. Without the fix, none of the 40 seeds commits the error within 50 s.

**Fix.** In a dispute, noise explains two results only if their norms are within a factor of two. Groups that differ from themselves by over 25% are taken for hidden state, so true noise meets that.
The bound does not hold where those 25% do not, with `sample_share = 0` or a large `tolerance`.

**Tests.** `noise_of_a_tenth_does_not_explain_a_gradient_that_is_several_times_too_large`, which was the expected failure, and now has factors of 4 and 8.

**Cost.** Such a dispute goes to a spare, or halts the run.

**Attack.** The reader who found the bug proposed this rule. Another ran the same faults with groups of several ranks, of which one erred, and broke it (stops-e2).
The error is that of the worst rank, but the bound was on the norm of the whole gradient. With two ranks, one that was four times too small committed in 16 of 20 seeds, and one that was eight times too small in 2.
With eight ranks, one that was four times too large committed in none.

The bound now holds for each rank too, unless ranks have differed from themselves by over 25%. It also holds where a majority has outvoted a result.
The test is `noise_of_a_tenth_does_not_explain_a_rank_that_is_several_times_too_small`. A smaller error, below ten times the noise, still goes unseen, as BAD-DATA.md says.

A third reader asked whether the bound halts runs that should go on, and it did (stops-e5). With two noisy groups and no spare, a rank that was four times too small for 2 s halted 5 of 12 runs, and none without the bound in each rank.
The log keeps every result of a dispute, so that one stayed out of reach for good. Now only the latest result of each process must be within reach. The earlier ones must still be within ten times the noise, and a lasting error still halts the run.
The test is `a_noisy_run_goes_on_after_one_rank_has_been_far_too_small_for_a_moment`.

Healthy runs were tried in a changed simulator, with 20 seeds each for two and three groups, and a check in every step. One rank's gradient was zero, or a thousandth of the other's with a noise of 8%, 20% or a factor of e.
None halted. With three groups one seed lost a healthy host, with or without the bound. If that rank was three times as large in 3% of its passes, 4 seeds lost a host without the bound, 10 with it, and 4 after stops-e5.
A rank that is zero in most passes, and not in some others of the same batch, gets its host blamed either way.

`declared_noise_does_not_excuse_a_rank_that_a_majority_shows_to_be_far_too_small` now covers the majority, and commits a wrong gradient without that part. The first test moved into a helper with the same shape, seeds, factors and time, so it is as strict.

A fourth reader attacked stops-e5 in the simulator. One host that was four times too large or too small, on and off, got no wrong gradient committed in 50 runs with two or three groups of one to four ranks.
But if one host's error lasted, and the same rank of the other group made the same error for 8 s, that one latest result excused it (reader-e1). It committed in 6 of 12 runs, and in none before stops-e5.
Most of a process's results must now be within reach too, which costs a run up to two more tries after a slip. `a_slip_of_the_sound_machine_does_not_excuse_a_lasting_error_of_another_size` failed before that.
The same reader found that [two slips can be remembered as noise](two-slips-are-remembered-as-noise.md). Since that fix, only faint ranks are exempt from the bound.

A fifth reader attacked the rule of reader-e1 with slips of 2, 5 and 9 s in one rank, half of them with a change of leader. With two groups and no spare, all 30 runs went on, and none committed a wrong gradient.
With spares, 9 of 60 such runs halted, and none committed one. The reader did not trace those halts, but found that [a spare settles nothing among noisy kernels](noise-keeps-a-spare-from-settling-a-dispute.md).

**The rest of reader-e1, for which no fix is possible.** The same error in both groups commits if it lasts for three tries, or for one if the results then agree within the tolerance, as with exact kernels.
Take two runs of two groups. In the first, one group always gets the gradient A, which is wrong. The other gets the right one, B, in the first tries, and then begins to get A too. In the second run A is right, and B is a fault that passes.
The leader gets the same reports in both, so it must do the same in both. To halt would let every passing fault of one machine end a run of two groups. That was tried for noisy kernels, where the first result counted for good, and it was the bug stops-e5.
To keep more results would only make the run wait longer before the same choice.

**Later.** [Noise is now declared](../declared-noise.md), which replaces the rules above. The rest of reader-e1 is a sentence of the contract.

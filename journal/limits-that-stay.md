# Three limits that stay

*2027-01-02*

Four limits had been written into the documents in place of fixes. [A return over a slow link](bugs/a-return-over-a-slow-link-is-late.md) could be made quicker, so it is now an open bug.
In each of the other three, two situations give the leader the same reports and call for different answers. None loses a commit or gives other weights.

## A stop without a launcher

A process that is still importing PyTorch has sent nothing. Without [a launcher's word](bugs/a-stop-does-not-wait-for-hosts-that-are-starting.md), a run whose hosts are starting therefore looks the same as one whose hosts are gone.
A stop of the second must end, since that is how such a run is rewound, and any wait that ends is too short for some start. To wait `final_save_s` in every such stop would help the quicker starts, and would cost two minutes in each stop of a run without hosts.
We first kept the quick stop. [Now a stop waits](bugs/9c8-K8-a-stop-ends-before-workers-join.md), and `--now` is the quick one.

## A disk that stays full

The write that fails is [the script's own](bugs/a-full-disk-in-an-update-halts-the-run.md), in a pass or an update, so no step can be had without it. A disk that stays full looks the same as one that is freed a minute later, however long the run has waited.
A halt would train nothing either, and would make the second case wait for an operator, as it did before that fix. So the run goes on trying, and the status names the error after `step_retry_s`.
`test_a_full_disk_in_an_update_is_named_in_the_status_and_outlasted` shows both.

## A lone machine that keeps crashing

[The halt](bugs/a-fatal-batch-among-two-groups.md) takes a process that gets through its warm-up and its replay, and then dies in the same batch, four times in a row over five minutes, while nothing commits and no other machine can try that batch.
A bad sample does exactly that, and so does a machine whose fault only that batch brings out. To skip the batch would lose sound data in the second case. To try for ever would never end in the first, which was the bug checks-a2.
So the run halts, names both causes, and can be resumed. The cost is that a machine whose trouble passes after more than five minutes needs that `resume`.

# The last step in a replay

2027-01-01

**Problem.** A commit logs the digest of the state *before* its step, so the last committed step has none. If the holders of its
stored sum were over 10 s late, a replay computed it again. With kernels that are not deterministic the run then had other weights than
its script had seen, and nothing said so. The simulator's checker allowed that, as it allowed any result on which nothing had been built.

| Option | Verdict |
|---|---|
| Always wait `sum_holder_s` for the last step | A lane that is gone for good would cost a deterministic run two minutes, and the change would still be silent afterwards. |
| Log each step's digest as soon as hosts have applied it | A second entry in every step, and the gap only gets shorter. |
| Compare with the stored sum's checksum | It covers the file's name and the cut into blocks, which differ in a replay. Some steps have no stored sum. |
| Compare with the logged norm of the sum | Our first plan. PyTorch hosts measure it only when they need it. |
| **Compare a hash of each rank's norm and sum for each batch** | Chosen. Every vote has those already, and the commit grows by eight bytes. |

If the hash differs while a host that may have the sum is missing, the replay drops the gradients and waits. That needs no second restore,
because the state before the step has just been checked. Our first draft did restore, which the checker's rules call needless. If the sum does not
come, the new result stands and the status warns. A halt would turn every loss of power on a slow disk into a call to an operator.

The hash is of rounded figures, so a difference that moves none of them is missed. The leader's log therefore names every last step
that was computed again. The checker now demands the warning whenever the weights have changed.

## Ten thousand steps without a checkpoint

The log bounded its list of sums by deleting the oldest, which is the first that a replay needs (seed 3422001423). It now stops storing new
ones, as a host does whose disk is full. Digests are still dropped at that age, so "this step has no digest" no longer meant "nothing is built on it".
A replay would have replaced such a step's sum with its own. The two are now told apart.

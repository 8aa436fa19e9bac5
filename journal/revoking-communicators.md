# Revoke a communicator, and free it later

2027-01-01

**Problem.** We had only ever aborted Gloo. On [the fake GPU](../testing/fakegpu/README.md), under the real
PyTorch 2.16, a review of e478ea6 showed six faults in how we handled NCCL:

- `abort()` freed the communicator while another thread was polling it.
- A `Work` points to its backend without owning it, and we dropped the backend while FSDP2 still held work.
- With no device given, the backend guessed one from the rank.
- A start that hung could not be aborted, and leaked for 30 minutes.
- NCCL's errors have other words in 2.16, so a network error ended a healthy process.
- An exception inside `batch_isend_irecv` left the group marked as coalescing, and later all-reduces did nothing.

**The rule.** An abort only *revokes*: every operation ends, and the object stays valid. The communicator is
freed when the last thread has left `Communicator.use`, and PyTorch's object lives as long as ours.

| Way to end a call that waits for a dead peer | 2.16 | 2.11 |
|---|---|---|
| `abort()` as before | The waiting thread reads freed memory. | The waiting thread polls for ever. It was still there after the abort had returned. |
| `enable_reconfigure`, which makes `abort()` revoke | **Chosen.** The call returns. | There is no such option. |
| `ncclCommRevoke` on the backend's raw pointer | Not needed. | **Chosen.** Its NCCL, 2.28.9, has the function. |

We had planned to refuse 2.11 on GPUs. Ten lines of `ctypes` were less than the refusal's documentation would have been. One thing
is still refused there: an interrupted batch of sends leaves the thread inside `ncclGroupStart`, so a rank whose pass was aborted
restarts.

**What the new mode brings with it.** A reconfigurable backend revokes *itself* when NCCL reports an error. Its kernels then end
with garbage, and no call of ours has been made. So every check that follows a wait for the device now asks the backend for its
error. Without that, the fix for a crash would have made a wrong sum possible.

**One backend to a communicator.** A `cpu:gloo,cuda:nccl` group had one communicator with both, and each wait had to say where its
tensors were. It now has two. NCCL's is opened when the GPU is known: from `device_id`, from the first CUDA tensor of a
collective, or from the model. A model on the CPU never opens it.

**A start cannot be interrupted** on either version. Nobody waits for it, and it ends by a deadline: five minutes on 2.16, and
PyTorch's thirty on 2.11.

**Blocking communicators, which we did not take.** A non-blocking one starts a thread for every collective (NCCL's `group.cc`). On the
model, revoking a blocking one did end a call in another thread. But its start then has no deadline at all, and NCCL's manual allows
ending another thread's call only in the non-blocking mode. `ncclCommRevoke` also clears the abort flag when it is done, which a
blocked thread can miss. We kept the thread.

**A wrong guess.** On 2.11 we first waited for the start by asking for the raw pointer. That call holds the GIL, so a start that hung
froze the whole process. An all-reduce of no elements waits too, and releases it.

None of this has run on a GPU.

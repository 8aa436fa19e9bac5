# Private names, patches, and the oldest PyTorch

2027-01-01

**The problem.** The package used about fifty of PyTorch's private names, in twenty files, under a requirement without an
upper bound. It also did five things to a user's process that nobody would expect of a library. The documents promised
PyTorch 2.11, and nothing tested that.

## One module

`torch_compat.py` has every private name, and checks them before the host joins. A version beyond the tested bounds is
refused. We considered a warning instead, but the check sees only that a name exists. FSDP2's fields could keep their names
and change their meaning, and then a replaced rank would train wrongly without an error. The names of a sharded model are checked
in `init_process_group`, because their modules take seconds to import.

## Looking for plainer ways

We took each mechanism out and ran its tests. A mechanism could go only if every case stayed caught.

| Mechanism | Without it | The plainer way that we looked at | Result |
|---|---|---|---|
| The patch of clipping, which read `max_norm` from a frame | | [Enlarged gradients](hidden-state.md) catch clipping by its effect. | Gone |
| Reading `local_size` from a frame | | A pickle says where it ends. | Gone |
| The trace function | 4 tests fail, and the code after a `break` runs on half-trained weights. | The generator could tell a `break` from an exception by itself. It cannot: its `GeneratorExit` has no context in either case. An error at exit would come after the script has saved its model. | Kept |
| The caller's frame in `sitecustomize` | `import torch` imports tqdm, which reads every variable, so every spare would restart. | Ignore a read that is part of `os.environ.items()`. But pydantic-settings reads `RANK` in just that way, and its script would keep a wrong rank. | Kept. A mistake here costs only a restart. |
| The search of the heap for tensors | 5 tests fail: three averages, a target network and a criterion's buffer. | PyTorch's global hook for new parameters. It is not called for `copy.deepcopy`, which is how averages are made, nor for a plain dict. | Kept |
| The search for a `GradScaler` | 1 test fails, with a gradient that is 65,536 times too large. | None found. A constant factor is also what a correct loss may have. | Kept |
| The search for pipeline stages | Not tried. | Patching their constructors, or a new argument that a script could forget. | Kept |
| Unlocking libtorch's mutex | Its test still times out on 2.16. | [Those of the first time](a-fork-and-an-exit.md). | Kept |

`docs/PYTORCH.md` lists all that remains.

## A check must not end a run

We put twenty odd values on a module, in a buffer, outside the model and in a batch. Six of them raised from inside a check: a dead
proxy, a proxy whose `__class__` raises, a dict without a length, a nested tensor, a lazy buffer and a half-built
`GradScaler`. So did an attribute of 1e200. Switching a whole check off at its first error looked simplest, but ranks that disagree on
which checks are on would call different collectives. So the one value is left out, and the check goes on.

## What 2.11 showed

`make test-older-torch` runs the tests for CPUs and for the fake GPU on it.

- **The exchange over NCCL failed at its first step.** 2.11's all-to-all of equal parts takes a non-blocking communicator's "in progress"
  for an error. The variant with split sizes waits properly, so on that version we always give sizes. This comes from the model of
  NCCL, and not from a GPU.
- **An unsaved average went unseen.** We guessed at a difference in PyTorch, but the test had only drawn other random numbers. The weight
  had moved so far that the next search of the heap no longer took the average for its copy. That was a bug on every version.
- **The layouts that "need 2.16" do not.** Their tests were skipped, and could not even be imported. They pass, with a restart of the
  group's processes after an aborted pass.
- Functional collectives over Gloo on the fake GPU's tensors gave wrong gradients in two passes of six. They do that without Spareline too.
- A loader [hung again](a-fork-and-an-exit.md), with the mutex released. By the batch number, a worker was about to open its second
  file. We opened and read that loader 1,800 times on the same overloaded machine, ready to dump its stacks, and it never hung.

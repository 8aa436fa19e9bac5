# A variable that was set in the background

**The problem.** One run of CI lost a test process in the first test that has several NCCL hosts, without a message.
The same commit had passed before. Six loops of that file's tests on four cores gave one crash in about 160 runs, in the same test:
a segmentation fault inside `torch.batch_norm`, while two other threads were connecting their communicators.

**Wrong guesses.** A kernel of the fake GPU that outlives its tensor, and an abort of the previous test's communicators.
Neither fits a crash on the thread that launches.

**The cause.** `Nccl.__init__` set four variables for PyTorch's watchdog, and it runs in the thread that connects, beside the forward pass.
When `setenv` adds a name, glibc 2.36 may move the array of variables and free the old one. PyTorch reads
`PYTORCH_MIOPEN_SUGGEST_NHWC_BATCHNORM` in every batch norm. A script that only adds variables beside three threads of batch norms
crashes within 20 s, in `getenv`, where PyTorch chooses the kernel. Only a process's first connection adds names, which is why it was always that test.
So this was the product's bug, and a real host could have died of it at its start.

**Options.**

| Option | Why, or why not |
|---|---|
| Set them on `import spareline` | It would turn PyTorch's watchdog off in a script that imports us and trains without us. |
| Let the launcher set them | Hosts can run without a launcher. |
| Set them when the script's thread first names NCCL | Chosen. No pass and no connection runs then. Later calls add no name. |

The fake GPU's streams also read variables, at every kernel. With the same script they crashed first. A real device reads none,
so the model now holds a lock for its own reads, and for `setenv`. PyTorch's reads stay as exposed as they really are.

# A repeated start hook leaves traces

Ids: 79c-scripts-9, 79c-scripts-12, 79c-scripts-3 and 79c-scripts-11. Found by the independent test of users' scripts.

**How it showed.** After a resume or a kill, a gradient hook acted twice (9), a second forward hook halted the run (12), `initial.pt` had trained weights (3), and rank zero's log went to `/dev/null` (11).

**Cause.** A new main process calls the start hooks again, to open its logs. What undid that call missed PyTorch's hooks and the script's own saves, and took back an opened file.

**Fix.** Both trainers remove every hook that the call registers, and a callback keeps its earlier handles. `torch.save` and safetensors replace no file in it. An attribute that can write stays.

**Rejected.** Repeating a module's hook only if an attribute is missing. `wandb.init` sets none.

**Left.** A file that the hook writes with its own `open` is written again.

**Tests.** `test_a_repeated_start_hook_keeps_only_its_log` and `test_a_repeated_on_train_begin_adds_no_second_forward_hook`.

**Cost.** None.

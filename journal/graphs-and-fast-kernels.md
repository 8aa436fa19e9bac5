# CUDA graphs, the trainers' fast kernels, and a quicker restart

## The problem

[Native process groups](native-process-groups.md) existed, but torchtitan and Megatron still refused DeepEP, symmetric memory and overlapped tensor parallelism, and no graph could hold a backward pass.
By their published speed-ups those are worth 11 to 24% of throughput. **That gain has not been measured here.** All that follows ran on Gloo, in the simulator or on the fake GPU.

## Graphs

A replay runs no Python. So it passes neither autograd's hooks nor a process group's, and it does not set `grad`, which Spareline clears after every step.

| Question | Considered | Chosen, and why |
|---|---|---|
| When to capture | Wherever the script does, as before its loop or in its third pass | After the warm-up's checks, which `run.may_capture` tells. The checks cannot see into a graph. Worse, one of them multiplies the results of collectives for a pass, and a graph captured in that pass would do so for good. |
| How a replay's gradients are found | Attach the graph's memory as `grad`, zeroed, before every pass | Attach it at the replay, and then call the hooks that the capture called. Checksums, the refusal of clipping and the exchange then work as after `backward()`. |
| A graph for each micro-batch | Guess that the script had meant to add | Refuse the second replay of a graph that overwrites. In plain PyTorch `grad` is left from the last step, so the same capture adds; here it is `None`. torchtitan's adapter allocates it first. |
| Spareline's threads poll events during a capture | Pause each of them | Turn the global capture mode into the thread-local one, in one place. |
| A graph inside an optimizer | Keep every address fixed through resyncs and rewinds | Copy what has moved back before the replay. |
| The trainers' graph of the update | Capture Spareline's update | At first none, since that update was thought to step plain local tensors already. It is now [captured](#the-graph-of-the-update). |
| Which groups Megatron gets | Decide by its settings | Native ones by default, because a script makes its groups before its settings. |

Reading the features' sources showed these, each of which would have given a wrong result without an error:

- Megatron makes new generators for each seed, while a graph draws from those of its capture. The adapter now seeds the old ones.
- A replay of Megatron's whole schedule does not call `finalize_model_grads_func`, where the adapter counted tokens and expert loads.
- With `moe_expert_rank_capacity_factor`, Megatron's own loop repeats a pass whose tokens overflowed. Spareline does not run that loop, so this setting and `moe_paged_stash` are refused.

Running the features together showed three more, which ended with an error:

- QK-clip keeps a layer's logits in a Python list, to which a replay adds nothing. The adapter now keeps their maximum in one tensor.
- A graph of all micro-batches cannot take the further ones of a balanced run. torchtitan's graphs are off there, unless each holds one micro-batch.
- DTensor guesses a rank's GPU from its number, and a native group refuses a tensor on another GPU than its own. Its generator now uses the current GPU.

torchtitan's DeepEP, HybridEP and asynchronous linear layers return their gradients through autograd. `dist_moe` adds to the gradient of the gathered weights in place, which FSDP2 then reduces as any other. The libraries behind them were not read.

## The graph of the update

The reason for making none was wrong. torchtitan's `AdamW` is a subclass, and a subclass never gets the prepared update, so each of its steps goes through DTensor's dispatch.

| Option | Verdict |
|---|---|
| Let the trainer's own wrapper capture | It holds the clipping of one group's gradient and a collective, and a rank that catches up updates alone. |
| Capture once, and copy what has moved back before each replay | That is how an optimizer's own graph is kept. It copies the whole gradient whenever the sum lies in another buffer, and must refuse a new weight decay. |
| Keep each graph under a description of its inputs | Chosen. The description has the addresses and every plain value. A graph is made when one comes a second time, so a step that makes state is never captured, and nothing needs refusing. |

Inputs that come twice do not show that a step has no effect in Python. Rewinds to before a parameter's first gradient had the making of its state captured, and that state was then never kept. So a description counts only if its step has left it as it was. It also has the optimizer's own numbers, such as a counter.

The hooks run around the graph. Inside it they would run only in the step of the capture, which is another one on each host.

The first test with Megatron made no graph at all. Its recipe has a schedule of the weight decay, which is a plain number, and which Megatron's own graph would have frozen. Such a run steps without a graph, and is warned.
On the fake GPU a lone script, torchtitan and Megatron replay the graph in all but at most four updates of a process, and end with the plain weights. **What the graph gains has not been measured**, since only a real GPU can show that.

## Hangs that no hook sees

A rank that spins on its peer's memory did not count as waiting, so the leader guessed. A rank now counts as waiting when its default stream stands still for a second while a kernel on another stream ends.
Without that second kernel a hung GPU would count as waiting too, and would no longer be traced. Events inside a graph could also show a slow GPU, but their cost and behaviour need real hardware to judge.

With native groups, 3 of 1,500 random simulations did not regain full strength, and none of 2,000 failed after these changes:

- In two, a GPU stayed hung through the restart, and its mates waited for `init_max_s`. A process now joins only once its GPU has finished a kernel. That needs no deadline of its own, since an absent host loses its slot anyway.
- In one, a stop waited 135 s for a restore, although its hosts had had a SIGTERM and would never start over.

The tests found two older bugs. A GPU that hung during an exchange over Gloo was never blamed, and the round was redone without end. And a learning rate that is a tensor was compared together with the number of its GPU.

## The next process

The launcher keeps a second process for each native rank, which has imported PyTorch and waits before the script. Letting it run the script up to `init_process_group`, as a spare does, would save the trainers' imports too.
But the script's set-up would then run beside its predecessor's, with the same ports, files and GPU.

One rank of FSDP2 on Gloo is killed, in two groups of two beside a spare (`benchmarks/process_groups.py --wait-s 14`). These are three runs each, on four cores of a busy machine. The first and last rows took turns.

| | Longest gap between commits, in s | Until all groups commit again, in s |
|---|--:|--:|
| Proxies | 0.27, 0.32, 0.21 | 1.8, 1.4, 1.8 |
| Native, nothing imported early | 0.11, 0.14, 0.22 | 6.5, 5.9, 6.9 |
| Native, with a waiting process | 0.17, 0.11, 0.19 | 3.2, 2.6, 3.4 |

Proxies stay the default for other scripts. They are back sooner, they need no PyTorch 2.16, and native groups have not run on a real GPU. The comparison at 4 and 48 groups has not been repeated.

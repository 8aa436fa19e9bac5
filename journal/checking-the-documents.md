# Checking the documents against the code

2027-01-01

**Problem.** Of fifteen claims that a review sampled, six were wrong, and the code has changed much since. The tests of the
documents check links, paths, commands and the names of tests, but no sentence.

**Method.** A reader who had written neither the code nor the documents compared the README, CONTRIBUTING.md and every guide with them.

| What was checked | How | Count | Wrong |
|---|---|--:|--:|
| Names in code spans: keys, flags, files, metrics | A search of the source and of a live `/metrics`. Names of other libraries were not followed up. | 1,482 | 1 |
| Messages that the runbook quotes | A search of the source | 27 | 0 |
| Table rows and sentences that state a default, a limit or a rule | Reading the code that decides it | about 300 | 24 |
| Examples and operators' commands | Running them with a development build | 26 | 0 |

The third count is an estimate. It is a sample, weighted towards what an operator acts on. The rules for streams, for the
set-up of a replaced rank and for Lightning's hooks were checked only against their constants and their lists of refusals.

**What was wrong.** No default and no key of the configuration was, and a test holds part of that page to the code. Most errors were sentences that
a later mechanism had overtaken, on another page than the one that describes that mechanism:

| The page said | But |
|---|---|
| Coordinators never write to the store, and need only read access. | They write the run's record, and `spareline init` fails if none can. |
| A replay takes as long as the steps did, and any change of code makes it halt. | It applies stored sums. |
| Nothing finds a broken path between GPUs, and NCCL's abort has no test. | Hosts test each pair, and both are tested on a model of a GPU. |
| The planner leaves out the cost of a step, and faults cost 0.07%. | It projects 96% of plain PyTorch in all. |
| A loss that is not finite counts as a fault. | Its batch is tried elsewhere, and may be skipped. |
| A machine may go once `drain --wait` has returned. | A drain names one of its processes. |
| `make test` runs every test, and the long suites run every night. | One long suite was in no job. It is now. |

So whoever adds a mechanism should search all pages for what it makes untrue, and not only describe it on its own.

**A wrong guess of ours.** We ran only the tests of the documents after editing the runbook, and broke another test, which runs
the runbook's commands on a live cluster. Tests also read PYTORCH.md, TUTORIAL.md, CONFIGURATION.md and the trainers' guides.

**Without root.** As the user `nobody`, in a fresh clone, `cargo run --release -- demo` built and passed. As that user, but with
builds from another folder, we also ran the Rust tests that start processes or use sockets and disks, the launchers' and the Kubernetes
tests, and those of the fake GPU's own rules. The Slurm tests skip themselves. We did not run the whole of `make test` that way.

One launcher test failed, for a reason that had nothing to do with the user. Two hosts raised in the evaluations of steps 10 and 20,
and on a busy machine the second was reported first. The leader took the distance between them to be 0, so a run that had lost
all of its evaluations exited with 0. The distance no longer depends on the order of the reports.

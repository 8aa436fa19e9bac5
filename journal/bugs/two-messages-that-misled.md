# Two messages that misled

**"Shards that lack a second copy", on a clean resume.** Both of two resumes of the GPT example printed it. Disks are scanned once every live host has loaded, and other holders were then still importing PyTorch.
A holder that the stop has dismissed now counts as having its copy until the resumed run commits a step. To hide the warning during every load would also have hidden it after a blackout, and for a shard with one holder.
Repairs begin as early as before. Test: `a_resume_warns_of_a_missing_copy_only_if_the_run_trains_without_its_holder`.

**"Start the missing hosts", with none missing.** The hint of a replay that cannot go on was one fixed text. It now asks for hosts only if the run waits for some, and otherwise has the operator check the folders.
It was first seen with two copies of a sum that differ. `the_status_asks_for_missing_hosts_only_if_some_are` stages it with emptied disks.

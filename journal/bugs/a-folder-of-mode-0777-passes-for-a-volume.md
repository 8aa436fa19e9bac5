# A folder of mode 0777 passes for a volume

Ids: paths-d1, paths-d2, paths-d3, paths-d4.

**How it showed.** A user who owned the `spareline` program, as after `pip install`, ran the Slurm script with a `RUN_DIR` of mode 0777. The script accepted it. Another user replaced its file `env`, and their command ran as the job's owner when that file was sourced (paths-d1).
A shard went to a store that was replaced after the upload's check (paths-d2). A `--history` followed a link that another user put there after its check, and a launcher's logs were opened in the same way (paths-d3).
And `cat run.toml | sudo spareline coordinator --config /dev/stdin` was refused, because the pipe belongs to the user's shell (paths-d4).

**Cause.** Root's folders of mode 0777 pass, because containers get their volumes so. The program's owner counts as root, and that is usually the user. The two races were checks of a name that was not yet held.

**Fix.** A user's own folder never passes for root's. An upload to a folder first makes its empty file, and writes only if the store is still the very folder that it has checked and held open.
`claim_file` makes a missing history or log without following a link, and checks the name once it is taken. A pipe that the process has inherited may have any owner.

**Tests.** `test_a_run_dir_of_mode_0777_is_refused_to_a_user_who_owns_the_program`, `no_shard_goes_to_a_folder_that_is_replaced_during_its_upload`, `a_history_follows_no_link_that_comes_and_goes`, `a_pipe_may_be_that_of_another_users_shell`.

**Cost.** A path through a user's own folder of mode 0777 is now refused whoever owns the program, as SECURITY.md has always said, unless a folder above it is closed to group and others. That includes folders made under umask 000 in an open home, and a mount that shows every folder as the user's with mode 0777.
A history that is a link to a missing file is refused. Each upload to a folder checks its path twice.

**Attack.** Its author reran the planted `env` with two users: the script now refuses the folder.
A second reader **broke it**. The remedy that the refusal names, `chmod o-w`, left the planted `env` in place, and it ran. A `RUN_DIR` of root's with mode 0777 still passed (both paths-d1), and the upload's check stopped at the store, above the run's own folder (paths-d2).
See [a closed folder keeps what was planted](a-closed-folder-keeps-what-was-planted.md). Reading found no way around `claim_file` (paths-d3) or the exception for pipes (paths-d4), and a `--config` from a pipe still works.

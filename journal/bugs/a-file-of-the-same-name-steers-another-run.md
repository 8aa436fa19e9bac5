# A file of the same name steered another run

Ids: storage-a8.

**How it showed.** `hold` with a file that had no `run_id` and another store held the run at its addresses. So did the file in a copy of the run's folder.

**Cause.** A request named only the run's name and ID, and a copy has both.

**Fix.** Without an ID, a request also has the file's store and seed. The coordinator accepts those of its log, its flags and its own file. For any other store, the command looks whether that has the run, since machines may mount it in different places.
A command notices that its folder is a copy from the paths in `nodes.json`, and then names no run that exists.

**Tests.** `the_file_of_a_run_with_the_same_name_and_another_store_does_not_steer_this_one` was an expected failure, and has more steps. `test_the_file_in_a_copied_folder_does_not_steer_the_original` is new.

**Cost.** The protocol changes. A file with a relative store that is copied to a machine without that store needs `run_id`, which the refusal gives. Two runs whose files are equal send equal requests, so nothing can tell those apart.

**Attack.** `spareline launch` sent only the name and the ID, so with such a file, or a copied folder's, it started hosts for the other run (checkpoints-a2). It now checks as a command does, once, before it starts a host.
A store that is missing or has no run does not count, because a launcher's file need not follow a move of the store. Both tests have new steps.

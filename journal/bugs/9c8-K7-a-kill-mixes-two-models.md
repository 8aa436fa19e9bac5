# A kill mixes the shards of two models

Id: a part of 9c8-K7. The project had listed it as a known issue.

**How it showed.** `save_model` replaced a model of several files one by one. After a kill in between, `from_pretrained` loaded a mixture without an error.

**Cause.** Both models' shards have the same names.

**Fix.** The new shards are first linked under other names, and one rename of the index switches to them. A second switches back once all have their own names.

**Rejected.** Exchanging the two folders. NFS cannot do that, and the folder may hold other files.

**Left.** The configuration and the tokenizer are replaced one by one. After a kill, the extra links stay until the next save.

**Test.** `test_a_kill_between_two_shards_of_a_save_leaves_one_model`.

**Cost.** A file system without hard links gets a second copy for that time.

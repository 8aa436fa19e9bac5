# A launcher runs a script that another user has replaced

Ids: 9c8-K39. A known issue, staged by the independent test of the guards.

**How it showed.** In a folder of mode 0777, `nobody` replaced the script, and the workers ran it.

**Cause.** The checks of paths left out the script.

**Fix.** Both launchers check the script's path, its mode, and the folder from which Python imports. `/tmp` is refused. In an open folder of root's, each module's owner is checked.
A mount's owner is trusted, because a container that runs as root often has a user's project mounted below such a folder.

**Test.** `test_no_launcher_runs_another_users_code`.

**Cost.** A script in `/tmp` must move. A colleague's below `/scratch` needs `SPARELINE_STORE_USERS`.

**Still open.** Root's folders of mode 0777 pass, since containers' volumes are so, and there a file can be replaced after the check.
The interpreter, a trainer's folder and the owners of single checkpoints are not checked.

# A link to run.toml means another store

Ids: 9c8-public-7. Found by the independent test that restaged other projects' bug reports.

**How it showed.** With `--config` as a symbolic link in another folder, `checkpoint export` looked for a relative `store` beside the link.

**Cause.** The file's folder was taken before the link was resolved.

**Fix.** The path starts at the real file. The link's folder counts only if it has the store and the file's does not. So a run that was begun through a link keeps its store, as does one whose file Kubernetes has mounted.

**Tests.** `a_relative_store_starts_at_the_file_unless_only_a_links_folder_has_it`.

**Cost.** If both folders have such a store, a run that has used the link's is refused until `store` names it.

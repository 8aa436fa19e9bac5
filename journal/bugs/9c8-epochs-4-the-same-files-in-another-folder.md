# The same files in another folder are refused

Ids: 9c8-epochs-4. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** A dataset gave paths and labels. A job that had the files in another scratch folder could not resume.

**Cause.** The digest of a sample without tensors covered the whole path.

**Fix.** It covers only the file's name. So other files with the same names and labels are accepted.

**Tests.** `test_a_dataset_is_known_by_its_samples_unless_it_draws_them_unseeded`.

# Bug 3032: the checkpoint was lost with the working directory

**Found by.** A model that tested for bugs that are reported of other systems.

**How it showed.** A job with `--checkpoint ../saves` removed its working directory, and was not saved.

**Cause.** The path was made absolute only at the end.

**Fix.** That is done at the start. It is resolved as far as its last `..` and no further, since a link may lead elsewhere on each host.

**Test.** `test_the_last_save_needs_no_working_directory`, in `tests/saves/test_checkpoints.py`.

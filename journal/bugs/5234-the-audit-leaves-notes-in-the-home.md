# 5234: the audit leaves notes in the home directory

**Found by** a model that looked in `~/.local/state/moorings` after some hours of tests.

**How it showed.** There were 62 files, named for the audit's addresses. pytest gives its nodes another state directory, but `python -m audit` did not.

**Fix.** The audit's nodes keep their notes beside their sockets, in the folder that ends with the run.

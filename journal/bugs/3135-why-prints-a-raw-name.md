# Bug 3135: `why` writes a worker's name raw to the terminal

**Found by.** A model that tested the operator's tools.

**How it shows.** A name with an escape and a line break clears the operator's screen, and adds a row for a holder that does not exist. `moorings workers` escapes the same name.

**Cause.** `why`, in `crates/cli/src/inspect.rs`, prints the name with no escaping, as `status` does for a silent worker. Only a name's length is checked.

**Fix.** Every text in a node's answer has its control characters escaped, in the one place where the commands turn an answer into text. `--json` is as it was.

**Test.** `test_why_escapes_a_workers_name`, in `tests/launching/test_settings.py`.

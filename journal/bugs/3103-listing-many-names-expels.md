# Bug 3103: `published()` expels its caller once the names come to 64 MiB

**Found by.** A model that tested the log.

**How it shows.** With 285,000 names of 240 bytes and no fault, the call raises `Expelled`, and the worker's value is freed. With 270,000 it returns.

**Cause.** The node answers in one frame, whatever its size (`crates/daemon/src/workers/name_calls.rs`). The client takes a frame over `MAX_FRAME` for garbage, and ends its connection. The answer that a save asks for is built in the same way.

**Fix.** The limit guards a node against its workers, so only the node applies it now. A worker takes any frame that a header can describe, whether an answer, a message or an operator's report. An answer of over 4 GiB becomes `Refused`; no test reaches that.

**Test.** `test_listing_over_64_mib_of_names_does_not_expel_the_caller`, in `tests/names/test_published.py`.

# Bug 6162: `dumps` and `close` return before messages that a cut then loses

**Found by.** A model that tried on real nodes what the journal only admitted.

**How it shows.** A host is cut off for 40 s. A program there sends three results, calls `dumps` and `close`, and exits with 0 and no word. The results end with its host's expulsion.

**Cause.** That of [bug 6004](6004-dumps-does-not-wait-during-an-election.md): a host that is cut off has no deputy. Besides, every language threw away what `close` and an exit had found, and the client took a failure or the loss of its node for an answer.

**Fix.** [The waits go on, and say when they give up](../decisions/waits-for-safety.md). They are all in `crates/client/src/safety.rs` now.

**Cost.** Python's `close` can raise, which it never did.

**Left.** A worker that had already been expelled when it closed said nothing, since a node that stops in order expels its workers too. That was [bug 6267](6267-close-is-silent-after-its-node-has-gone.md).

**Tests.** `tests/messages/test_waits_for_safety.py`, and `a_wait_for_safety_outlasts_a_cut_of_its_own_host` in `crates/protocol/tests/hosts/deputies.rs`.

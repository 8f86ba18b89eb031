# Bug 87: senders stayed throttled on a link that had drained

**How it showed.** In a test of two hosts, a worker's `send` was throttled and never resumed, although nothing was left on its link.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A frame's acknowledgement counts even if its message is refused for being too far ahead. The host then returned the error without looking at whether the link was still full.

**Fix.** It looks after every frame.

**Cost.** None.

**Test.** `a_link_that_is_drained_by_a_frame_that_is_refused_resumes_its_senders`, in `crates/protocol/tests/hosts/links.rs`, fails without the fix.

**Attacked.** A second reader only read the change and its test, and found nothing.

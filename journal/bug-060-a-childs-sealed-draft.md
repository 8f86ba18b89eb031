# Bug 60: a forked child's copy of a sealed draft's array had other numbers

**How it showed.** A view of a draft was written to after `seal`. In a forked child it went back to the numbers that were sealed.

**Cause.** Those writes are private copies of pages, and the child mapped the draft afresh.

**Fix.** A draft is detached only once, and never in the middle of a fork.

**Cost.** None. A child's copy of an *unsealed* draft still shows its parent's later writes, as docs/limits.md now says. To prevent that, each fork would have to copy every open draft.

**Test.** `test_a_child_sees_what_was_written_to_a_draft_after_its_seal` in `tests/test_inherited_arrays.py`.

**Attacked.** [Bug 94's attack](bug-094-a-killed-nodes-memory.md) forked while another thread sealed and dropped drafts, and every child's view was right.

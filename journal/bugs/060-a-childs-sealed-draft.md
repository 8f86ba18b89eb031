# Bug 60: a forked child's copy of a sealed draft's array had other numbers

**How it showed.** A view of a draft was written to after `seal`. In a forked child it went back to the numbers that were sealed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Those writes are private copies of pages, and the child mapped the draft afresh.

**Fix.** A fork leaves a draft's mapping alone, since [a draft is now its process's own memory](061-registered-buffers.md). So a child's copy of an *unsealed* draft no longer shows its parent's later writes either.

**Cost.** None.

**Test.** `test_a_child_sees_what_was_written_to_a_draft_after_its_seal` and `test_a_childs_copy_of_an_unsealed_draft_is_its_own` in `tests/processes/test_inherited_arrays.py`.

**Attacked.** [Bug 94's attack](094-a-killed-nodes-memory.md) forked while another thread sealed and dropped drafts, and every child's view was right.

# Bug 6322: an item costs the square of its readers

**Found by.** A model that read the code. The journal had admitted it, with no number.

**How it showed.** Each request to a stream walked all its cursors and all its waiting plots, on every host. With 1,000 readers an item took 80 ms.

**Cause.** `serve_readers` looked for anybody who could go on after every request.

**Fix.** It does so only after a new item, or a change in how the writers have gone. Any other request can have helped only its own cursor's readers, or the plot that has just got in line.

**Test.** `a_readers_request_looks_at_no_other_cursor_or_plot` in `crates/protocol/tests/table/work.rs` has 8,000 readers, and failed before. It was not timed on real nodes.

**Cost.** A copy of the cursor's name for each request.

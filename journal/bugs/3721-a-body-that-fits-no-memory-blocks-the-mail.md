# 3721: a body that fits no memory blocks the mail

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** A message's body always raises `MemoryError` as it is unpickled. Every later `recv` raises that too, and `recv_many` holds back even the messages before it.

The fix of bug 3208 (db0330c2) caused it: cf8c3f30 raises `BadMessage` once, and goes on.

**Cause.** `decode_with_copies` in body.rs takes any `MemoryError` for a passing lack, and the message is put back. No call can discard it.

**Fix.** A `MemoryError` keeps the message only if the process can't allocate four times the body's length, which covers the copies that decoding makes. Otherwise it is the body's own failure, and `BadMessage` if it comes twice. `recv_many` returns the messages before either kind. To discard after every `MemoryError` of a pickle was rejected on paper, since that undoes part of bug 3208's fix.

**Cost.** A body that grows to more than four times its length is discarded with `BadMessage` even if the lack would have passed, as in cf8c3f30. A body that is itself too long for the process still raises `MemoryError` in each `recv` that matches it.

**Test.** `test_a_body_that_fits_no_memory_holds_up_no_other` in `tests/messages/test_bodies.py`.

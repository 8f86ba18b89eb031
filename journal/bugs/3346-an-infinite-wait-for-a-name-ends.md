# 3346: an infinite wait for a name ends early

**Found by** a model that tested the fixes of stops and names.

**How it showed.** With no fault, send, recv and watch by name with timeout=math.inf say PeerGone after expel_after, where a long finite timeout waits for the worker.

**Cause.** `duration` turns infinity into no timeout, so `Wait::has_time_left` is false. The fix of bug 3205 left this.

**Fix.** One function turns every caller's seconds into a time, and makes an endless one thirty years. It had become no timeout at all, as the `ttl` of bug 3211 had.

**Test.** `test_a_send_with_an_infinite_timeout_waits_for_its_name` in `tests/names/test_published.py`.

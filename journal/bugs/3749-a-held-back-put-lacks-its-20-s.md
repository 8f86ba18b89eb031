# Bug 3749: a put that was held back lacks the 20 s that the fine print gave it

**Found by.** A model that tested the fixes of waits. The fix of bug 3125 caused it.

**How it showed.** A put waited behind a sent one whose backup had no room. It raised `StoreFull` as soon as that one had failed.

**Cause.** The reference gives a put 20 s for room in all, and the fine print gave this one 20 s more. No code can keep both.

**Given up.** The reference's limit stays, and the fine print now agrees with it. A test of the other would contradict that of bug 3125.

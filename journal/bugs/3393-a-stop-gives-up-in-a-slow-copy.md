# 3393: a stop still gives up in the middle of a slow copy

**Found by** a model that tested the fix of bug 3347.

**How it showed.** Two hosts stopped on a network of 4 Mbit/s, and those that stayed were paused for 9 s. In 4 of 8 tries both gave up after about 80 s, while bytes flowed, and every value was lost. With no pause, none of 4 did.

**Cause.** A pull counts only checked bytes as progress, and values of 1 MiB seem to count only once whole. Four arrive side by side, so progress shows every 9 s, which is over the 7 s of `LONGEST_LULL`. The pause begins a second turn, which counts only after over twice as many pulls as the first. This is inferred from the code and from the test, which passes with one value of 36 MiB.

**A first attempt** counted unchecked bytes too, whenever a pull has more than it has ever had. The first case then lost nothing in four tries, but the test still failed in ten of eleven, so it was left out.

**Fix.** A trace of the heir's answers showed the rest. A repair spends its first 1.5 s in a bundle, which reported no progress at all, so the first news came after 2.04 s.
And the test's cut to 2 s of patience applied to time that had already passed. Now the first attempt is back, a bundle reports its bytes, and a shorter patience counts from when it is given.

**Test.** `tests/leaving/test_stops.py`. It shortens the stop's patience, and so needs no pause.

# Bug 1040: a long `--expel-after` put off the sweep, and an expelled host's return

**How it showed.** With `--expel-after 3600`, what a dead publisher had left stayed stored, and names stayed `Unavailable` for minutes after a restore's absent keepers were back.
An expelled host also waited 3 minutes to join again if most members were dead.

**Found by.** A tester of operations.

**Cause.** Sweeps, reviews and that wait were counted in beats, which grow with `--expel-after`.

**Fix.** They are counted in renewals of a lease, which come at least once a second. Nothing changes at 30 s or less.

**Cost.** With a longer `--expel-after`, the names are read as often as with the default.

**Test.** All three in `tests/membership/test_expelling.py` fail without the fix.

**Attacked.** A tester reran the first case, which passes, as do the three new tests. Two of them failed on the old code, and the third was still waiting when it was stopped after 50 s. With `--expel-after 3600`, four replacements joined in about 2.1 s each. A commit that was held up was finished by the sweep after 7.9 s with `--expel-after 600`, and not within 3 s.

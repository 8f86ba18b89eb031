# 5231: a job with no leader is not saved

**Found by** the model that wrote the launcher's recovery, which left it open.

**How it showed.** The arbiter was dead and one host stayed silent. The last save of `--checkpoint` still failed after 280 s, and then the nodes stopped, though the other hosts had every byte.

**Cause.** A save needs the log, and no recovery is safe without that host.

**Fix.** The launcher [salvages the names](../decisions/jobs-that-are-only-salvaged.md) first, through any host that answers, and then goes on trying.

**Test.** `tests/saves/test_salvage.py`.

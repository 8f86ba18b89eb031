# 5232: a doubtful save passes for a good one

**Found by** a model that read why the last save accepted a doubt. It was never released.

**How it showed.** A host's node died with the arbiter. The job exited with 125, but its save was an ordinary one, and the next job went on from it with no word.

**Cause.** The names in doubt were held to be no worse than the previous save, since both are earlier states of one log. But the previous save is where a program chose to end, and the other is wherever the survivors had got to.
A program that publishes `ocean` and then `ice` could get them from two steps. That mixing was reasoned, and not staged.

**Fix.** It is [salvaged](../decisions/jobs-that-are-only-salvaged.md), and the next job is refused until somebody has chosen.

**Test.** `tests/saves/test_salvage.py`.

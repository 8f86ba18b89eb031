# 3577: a browsed save stays unsaid

**Found by** a model that tested the operator's tools.

**How it showed.** A save has a stray file in it, such as `.DS_Store`. It is never removed, and no later save or load says so.

**Cause.** `retire` spares a save with any foreign file, hidden or not, and makes no remark.

**Fix.** Each save that would have removed it says that it stays, and why. It is still not removed, since the file may be the user's.

**Test.** `test_a_save_with_a_hidden_file_is_removed_or_said_to_stay` in `tests/saves/test_disks.py`.

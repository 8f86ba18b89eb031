# 5251: a run with two prefixes is refused after an upgrade

**Found by** a model that tried to break the rule for [saves in doubt](../decisions/saves-in-doubt.md).

**How it showed.** A job saved `ocean/` and then `air/`, as the guide allows. The next job loaded both, went on to other names, and saved under `--checkpoint`, which keeps the saves that it loaded.
If the last release had written that directory, the new one refused to start a third job. With no upgrade, the same refusal met an archive that an ancestor had loaded.

**Cause.** A save was doubted if the new one descended from *any* later save of its maker's. The save of `air/` is later than that of `ocean/`, but says nothing of its names.

**Fix.** It is judged name by name. The maker's later save must cover the name, or else the ancestry can only come from a load of this very save. And a name that loads were already leaving out raises no new doubt. What a save removes has not changed.

**Test.** `tests/saves/test_lineage.py`, with a directory that the last release wrote.

# 5313: a saved text fails in older readers of its version

**Found by** a model that loaded a new save at 8aeee3aa. The fix of [bug 856](856-a-handle-to-a-numpy-scalar-is-true.md) caused it, and no release had it.

**How it showed.** The save still said version 3, and loaded. But `fetch` and `repr` of a text's handle raised `UnpicklingError: could not find MARK`. So a site that went back a release could not read its checkpoint.

**Cause.** Those readers take any mark but `s` for the pickle of a layout, and `t` is none.

**Fix.** The mark is `).`, the pickle of an empty tuple. They read that as a layout with no shape, which is what a text had. A new version of the format would have shut them out of whole saves, for nothing.

**Test.** `tests/saves/version-3-texts` is a stored sample, which `tests/saves/test_saves.py` opens. Another test there unpickles the mark. The build of 8aeee3aa fetched all three of its texts.

# 6277: the launcher kills a warned model's `tee`

**Found by** a model that attacked the fix of [6103](6103-a-script-dies-and-the-nodes-stop-under-its-model.md).

**How it showed.** The command was `python model.py | tee log`. The shell died of the warning, the launcher passed that on to both orphans, and the model died of the broken pipe before it published.

**Cause.** Orphans that can only die of the signal got it at once.

**Fix.** One that has no handler and no children is warned only when the others have ended. A signal that its sender gives to every process still kills the `tee`.

**Test.** `test_what_takes_a_models_output_is_warned_only_after_it` in `tests/launching/test_warnings.py`.

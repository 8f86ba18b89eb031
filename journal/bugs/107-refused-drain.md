# Bug 107: a refused `drain` left its host unable to put

**How it showed.** One of three hosts had just died. A drain of another began, and was refused once the dead one was expelled. That host's puts raised `NotSaved` until it was restarted.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Nothing took back the mark that the drain had made in the view.

**Fix.** A drain that is refused takes it back, and returns when the view shows that. A host whose drain has finished stays drained.

**Cost.** None.

**Test.** `test_a_host_whose_drain_is_refused_halfway_takes_puts_again` fails without the fix.

**Attacked.** A second reader drained all hosts but one at once, in clusters of three, four and five. Each drain was refused and undone, and nothing was lost. One hole was found by reading: a drain that had finished when too few
hosts were left was called refused, and the host stayed drained. It now says that it is drained. `test_a_drain_that_has_finished_is_not_called_refused` fails without that.

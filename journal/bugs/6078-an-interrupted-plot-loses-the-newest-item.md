# Bug 6078: an interrupted plot loses the newest item

**Found by.** A model that tested the clients.

**How it showed.** About one in 200 interrupted reads of a reader with no cursor took its item.

**Cause.** The item counted as had when the native call returned, but Python looks for signals after that, as it builds the `Item`.

**Fix.** It counts only when an attribute is read as the last thing in `read`, after which Python looks for no signal. An exception before that ends the loan at once, since its traceback would otherwise keep it.

**Test.** `test_a_plot_whose_read_is_interrupted_at_its_last_moment_gets_the_item_again`, in `tests/streams/test_nothing_is_dropped.py`.

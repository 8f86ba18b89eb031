# Bug 236: a signal late in a plain `pickle.loads` spent its tickets

**How it showed.** A signal came while ordinary data behind the last handle was read. The retry found the value freed.

**Found by.** A tester of the clients.

**Cause.** The unpickler never looks for signals, so it ended well with one pending. The later fix of [bug 34](034-interrupted-calls.md) cured that, by a look as the unpickler is freed. But it then lets go of all that came before the first handle, and a signal in that time still spent the tickets.

**Fix.** Loads are final only when the calling frame goes on, or a caller in C begins its next pickle. If neither is ever seen, an unpickler that ended well counts.

**Cost.** None that is known.

**Test.** `test_a_signal_after_a_pickles_last_handle_spends_nothing` in `tests/processes/test_interruptions.py` is the case that was found. The rest is `test_a_signal_while_pickle_loads_tidies_up_spends_nothing` in `tests/processes/test_signals.py`.

**Attacked.** A tester reran the first case, and ran the test of the rest on Python 3.12 and 3.13. Nothing was found.

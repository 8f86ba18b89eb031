# Bug 721: a `LostHandle` was saved in place of its value

**How it showed.** A task gave a `LostHandle` to `np.save`. The task succeeded, and the file had the stand-in and no data. `np.any` of one was true.

**Found by.** A tester of the clients.

**Cause.** NumPy took the stand-in for a scalar object. [Bug 785](785-stand-ins-are-not-taken-for-handles.md) mended that. But any pickler still wrote it, so `np.savez` of a dictionary, `pickle.dump`, `put` and `publish` all succeeded, and `bool` was true.

**Fix.** Only Dask may pickle a `LostHandle`. For anyone else that raises the reason, as do `bool`, `with` and every attribute of a handle but `drop`.

**Cost.** Those calls raise where they gave or stored a stand-in.

**Test.** `test_a_lost_handle_is_not_saved_in_place_of_its_value` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the new test fail on the code before the fix. Of about 30 uses of a late stand-in, on eight values, all but iteration, `str` and `dropped` gave what a real handle gives (bug 895). Picklers other than those of the test were only read.

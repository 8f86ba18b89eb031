# Bug 749: `moorings check judge` passed a record from which whole hosts were missing

**How it showed.** A run that had failed was judged again without four of its five hosts' files. The judge said that every promise held.

**Found by.** A tester of the operator's tools.

**Cause.** Nothing compared the hosts that were found with the number that each record gives.

**Fix.** The verdict says `NOT TESTED` for each host of which it has no record, and the command exits with 1.

**Cost.** None. The guide already says to copy a record off a machine before destroying that.

**Test.** `test_records_of_separate_machines_are_judged_by_a_list_of_faults` in `tests/judges/test_check.py` ends with that case.

**Attacked.** A tester reran the case, and the judge exited with 1 and named all four missing hosts. With only the crashed worker's file missing, it still reported that death. The new test was only read.

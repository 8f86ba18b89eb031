# Bug 250: a sweep freed the old edition though the new one was never confirmed

**How it showed.** Both keepers of a new edition were expelled between its commit and its confirmation, and came back. A later restore freed it, and the name was `NotFound`.

**Found by.** A tester of the operator's tools.

**Cause.** A confirmation that failed because its group was down counted as made. The old edition was ended, and nothing confirmed the new one afterwards.

**Fix.** The transaction stops there, and leaves its note in the record. Each sweep tries again, until the group is back or lost.

**Cost.** The old edition keeps its memory until then.

**Test.** `the_old_edition_stays_until_a_sweep_has_had_the_new_one_confirmed` in `crates/protocol/tests/old_records.rs`.

**Attacked.** A tester reran the first case, which passes, read the change, and found nothing. The confirmation of a lost group counts as made, so the old edition does not stay for good.

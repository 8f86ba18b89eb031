# Bug 338: an `unpublish` that straddled a restore returned, and the name stayed

**How it showed.** The registry was lost and restored in the middle of an `unpublish`, with every node well. The call returned `True`, but the name was still listed, and `lookup` could give its object.

**Found by.** A tester of the fix for [bug 305](305-unpublish-without-its-keepers.md), whose load had 3 such lookups in 15,813 calls beside 36 rollbacks.

**Cause.** The restore came between the commit and the word to the members, so it brought the edition back. The `unpublish` waited for the restore, to renew its lease, but never read the record again.

**Fix.** Once the members have noted a removal, the record is read once more. If the edition is back, the `unpublish` begins again. A restore that comes later has the members' word.

**Cost.** An `unpublish` reads the record and its node's lease once more. If its second try fails, the outcome is unknown, since a later restore would remove that edition.

**Test.** `test_an_unpublish_that_straddles_a_restore_is_made` in `tests/test_restore_races.py`.
With this and the later mend of bug 305, that load had no wrong answer in 39,377 calls beside 223 restores.

**Attacked.** A tester reran the first case, which passes. On real nodes, a removal that others had seen was still undone until the second try, and that try could remove a newer object as well: [bug 370](370-a-seen-removal-is-undone.md).
A second try whose caller has given up was only read.

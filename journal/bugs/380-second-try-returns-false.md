# Bug 380: an `unpublish` that had removed a name returned `False`

**How it showed.** A restore undid a removal, and another came before the commit of its second try. The `unpublish` returned `False`, though no other call had removed the name.

**Found by.** A tester of the fix for [bug 370](370-a-seen-removal-is-undone.md).

**Cause.** The second restore had the members' word, and removed the name itself. The second try, which came with [bug 338](338-unpublish-straddles-a-restore.md), then found nothing to remove.

**Fix.** There is a second try only if the first removed an edition, so one that succeeds returns `True`.

**Cost.** None. If another `unpublish` removes the restored edition meanwhile, both returned `True`, which is [bug 466](466-two-unpublishes-remove-one-object.md).

**Test.** `test_an_unpublish_that_straddles_two_restores_says_that_it_removed_it` in `tests/test_restore_races.py` fails without the fix.

Nobody has attacked this fix yet.

**Attacked.** A tester reran its test. It now waits for the commit by counting writes, and is as strict: it still reaches the second try, and fails in a build whose restore does not write the remover's note back. In loads with several writers on each name, about 9,500 `unpublish`es beside 715 restores gave answers that all fit one order.

# Bug 246: a rollback of just an `unpublish` brought the name back, and nobody stalled

**How it showed.** etcd lost 50 ms of writes after an `unpublish` had returned. The name was listed for good, and its object was gone.

**Found by.** A tester of the operator's tools.

**Cause.** Only a `publish` renewed its node's lease, and only a lease shows that the registry has gone back.

**Fix.** That of [bug 25](025-short-rollback.md): an `unpublish` renews the lease too, and tells the members, before it returns.

**Cost.** That of bug 25.

**Test.** `test_losing_only_the_moment_of_an_unpublish_brings_back_no_name` in `tests/test_restore_races.py`.

**Attacked.** The first script now never ends: it waits for an `unpublish` during which no lease is renewed. A tester made it lose those 50 ms whatever was written in them.
All three nodes stalled, and after the restore the name was unknown. An `unpublish` whose keepers were away was still undone: [bug 305](305-unpublish-without-its-keepers.md).

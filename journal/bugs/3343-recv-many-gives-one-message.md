# 3343: recv_many gives one message of an exited worker

**Found by** a model that tested the fixes of stops and names.

**How it showed.** With no fault, recv_many(100, sender=name) gives 1 of an exited worker's 100 flushed messages; cf8c3f30 gave all.

**Cause.** Since the fix of bug 3202, `known_sender` gives nothing for a vacant name, so `try_recv_more` finds nothing. With a live sender, after an idle second, cf8c3f30 too sometimes gives only one, probably because the lease on names has lapsed.

**Fix.** The rest of a batch is taken by the id of its first message's sender, which that call has just found.

**Test.** `test_recv_many_by_name_gives_all_of_an_exited_workers_messages` in `tests/messages/test_messages.py`.

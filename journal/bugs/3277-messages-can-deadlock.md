# Bug 3277: messages can deadlock

**Found by.** A model that listed what the project's own records admit.

**How it shows.** Two workers that each send 200 MB before they receive both stop. So does a `recv` by tag, if its message was sent after as much.

**Cause.** `send` waits while its receiver has 16 MiB unread, or has passed over 32 MiB of this sender's. Nothing notices that such a wait can't end.

**Given up.** No wait here is known to be endless: a worker is thread-safe, so another thread may receive at any time. To raise would break programs whose receiver is only slow, and to go on would end the promised limit on memory. A `timeout` ends both waits.

**Test.** `test_two_workers_that_only_send_to_each_other_finish_or_raise` and `test_a_recv_by_tag_behind_many_other_messages_finishes_or_raises`, in `tests/membership/test_waits.py`, are expected to fail.

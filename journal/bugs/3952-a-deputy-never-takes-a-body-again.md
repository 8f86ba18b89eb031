# Bug 3952: a deputy that was full for a moment never takes a long body again

**Found by.** A model that tested [deputies](../superseded/deputies.md).

**How it shows.** A message of 30 MiB waits for a paused host. A worker on the deputy puts 36 MiB into its store of 64, and drops that at once. The sender's host dies 18 s later, and the message is lost. So it is if the deputy was full at first, and has had room for 8 s.

**Promise broken.** A third host that answers, and has unused room, keeps such a message.

**Cause.** `on_outstanding` expects each body once. An eviction ends that, but the body stays in both nodes' lists, so nobody asks again.

**Fix.** The sender repeats its list of bodies every 2 s, and the deputy expects all of them each time. A deputy that keeps evicting a body may pull it that often.

**Test.** `test_one_for_a_paused_host_outlives_its_senders_though_a_third_has_been_full`, in `tests/messages/test_delivery_under_faults.py`. [No deputy keeps a body](../decisions/safe-mail.md) any more.

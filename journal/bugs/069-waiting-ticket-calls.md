# Bug 69: ticket calls that had waited for a paused host froze the owner

**How it showed.** Eight workers each made 25,000 open tickets while the backup's host was paused for 5 s. The owner, which was never paused, froze and was expelled. Killing the workers meanwhile did the same.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The owner kept waiting answers in one list, and went through it for each new answer and each confirmation. The end of each call went through every open question.

**Fix.** Answers are kept by the confirmation that they need, and questions are indexed by their call.

**Cost.** None.

**Test.** `it_keeps_up_with_answers_that_wait_for_a_paused_backup`, in `keeper/owner.rs`, and `it_keeps_up_when_a_worker_goes_with_many_calls_open`, in `ticket_calls.rs`. Each takes under a second, and gives up after 20, as it does when the scan is put back.

**Attacked.** A second reader reran the script that first showed it, and read the change. The tests' limit is over 20 times what they need, and they passed on a crowded machine.

# Bug 66: an all-to-all of small values froze the receiving node

**How it showed.** A thousand workers each sent one carried handle to each of 17 workers on a host that had fallen behind. Its node stood still until it was expelled.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each value's arrival went through every pair of sender and receiver with a parcel held back, and then through every sender that was followed.

**Fix.** Each such pair is indexed by the one value that it waits for now. An arrival, a departure and a new follower look only at the pairs that they concern.

**Cost.** None.

**Test.** `an_arrival_looks_only_at_the_parcels_that_await_it`, in `protocol/mail.rs`, counts the looks: at most 2,000 for 1,000 senders. It fails if an arrival wakes every pair.

**Attacked.** A second reader reran the script that first showed it, and read the index for a pair that could be left out of it. None was found.

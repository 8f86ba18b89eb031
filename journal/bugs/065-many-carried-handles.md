# Bug 65: one message of 100,000 carried handles froze its receiver's node

**How it showed.** The node renewed no lease for over 30 s, and was expelled with every worker on it. One handle that was sent 60,000 times in a message did the same.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each value's arrival looked through the parcel's handles from the start. Each handoff of a value that had not arrived looked through all the earlier ones, to list the sources. The end of each fetch likewise looked through the value's other fetches.

**Fix.** A parcel that is held back remembers which handle it waits for, and goes on from there. A copy keeps its arriving handoffs by sender, and its fetches in a set. Most such values now [come with the parcel](011-carried-value-in-flight.md).

**Cost.** None.

**Test.** `an_arrival_does_not_look_through_a_long_parcel_again`, in `protocol/mail.rs`, counts the looks: at most 2,000 for 1,000 handles. It fails if the search starts again from the first handle.

**Attacked.** A second reader reran the script that first showed it, and read the index for a pair that could be left out of it. None was found.

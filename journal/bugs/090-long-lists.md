# Bug 90: a long `ls` took 800 MB of a node, failed, and blamed versions or a healthy host

**How it showed.** `moorings ls --limit 100000` held a node up for seconds. It then said that versions differed, or called the owner silent.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The whole list was one answer, which was longer than the 64 MiB that a frame may have. A node also made text for every entry of every ticket, whatever the limit.

**Fix.** A node gives at most 2,000 rows at a time, and the command asks for more: values from behind the last that it has, and tickets by their ids. Only the tickets that are shown become text.

**Cost.** A long list is no longer of one moment, and takes one look for each page. There are two new operations between the command and its node, and `Operation::List` gives at most one page.

**Test.** In `tests/keeping/test_scale.py`, `test_a_list_can_be_longer_than_a_frame` fails on the old code, and `test_a_long_list_comes_in_pages_and_misses_nothing` checks the joins between pages.

**Attacked.** A second reader made 2,000 tickets for 550 workers each. A page was 2,000 tickets with a row for each addressee, so `ls --limit 3000` failed as before. A page now ends with the ticket that fills its 2,000 rows.
That list then took about 80 s on a crowded machine, since each page is a look through all 1.1 million rows. `a_page_of_tickets_is_short_however_many_workers_each_is_for`, in `crates/cli/tests/client/tickets.rs`, counts the rows.

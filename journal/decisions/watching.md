---
topic: Languages and tools
summary: "Seeing who holds the memory, and what a look costs."
---

# Watching without slowing

`moorings top`, the page and the metrics are ordinary clients of a node's socket, and ask what
`moorings status`, `ls` and `why` ask. The node keeps nothing for them. The server's one thread sleeps
in `accept`, and an answer is reused for a second, however many people look.

So the charts' history is the viewer's, and starts when the page opens. The alternative was for each
node to sample itself all the time. We did not build it: it wakes idle nodes for a page that is seldom
open, and Prometheus already keeps history well.

The server is about 170 lines on `httparse`. It shares a process with the node, where any panic is
fatal, so we wanted to see every bound on threads, bytes and time ourselves.

## What one look costs

Wrong guess: that questions which are rare needn't be cheap. A page makes them every 2 s. This is the
processor time of the node's event loop for one request, in ms, as the range of four, while other work
kept the machine very busy:

| Values that the node owns | 1,000 | 100,000 |
|---|---|---|
| The page's refresh, building every value's listing and sorting (4464c9a) | 1.0 to 1.5 | 73 to 135 |
| **Choosing the largest first, and counting in one pass** | 0.9 to 1.4 | 18 to 33 |
| `/metrics`, before | 0.2 to 0.4 | 20 to 28 |
| **`/metrics`, after** | 0.2 to 0.3 | 16 to 21 |

That is still a pause that workers feel. Running totals would remove it, but they would add work to
every put and handoff, which is the wrong way round. A refresh of 60 idle nodes took 41 ms from end to end.

## Hostile names

Workers choose their own names. The page builds elements and never markup, and its policy has the
browser refuse any string as markup and any request to another site. The tests name a worker with an
`<img onerror>` and look at the page in Chromium, and with escape codes and look at `top` in tmux.

## The corners

These are too fine for the manual.

- `moorings cancel` asks to be tried again while any host is silent or late, or any value's keepers are all absent.

`unavailable` leaves out a value that only an open ticket holds. While `unavailable_groups` is not 0 it is only the least that there can be, and `unavailable_is_at_least` says so. `names_unread` is true if the log has no leader, or is in doubt.

Nodes know nothing of carried handles. A carried or lost value that was put again has another id, which `ls` gives.

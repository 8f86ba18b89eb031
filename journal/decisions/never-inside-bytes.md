---
topic: The client's rules
summary: "Why an object may not pickle its own handle in a call."
---

# Moorings never looks inside bytes

**The problem.** An object may pickle a handle for itself, in `__getstate__`. The outer pickler then sees only bytes. Moorings promised to hold such a handle anyway, so it gave each a
mark and a ticket, and searched every later pickle for marks, through zlib, gzip, bzip2, xz and base 64. That cost 2.5 s for each GiB of compressed data, and stopped event loops
([bug 853](../bugs/853-the-search-stops-the-loop.md)). An encoding of the object's own defeated it, so a container could silently fail to hold a value ([bug 58](../bugs/058-handle-in-an-inner-pickle.md)).
Nine rows of the known issues came from it.

| option | verdict |
| --- | --- |
| Search more encodings. | There is no last one. |
| Treat the inner pickle as an ordinary open ticket. | A container is fetched many times, and the second fetch would find the value freed, long after the put. |
| Refuse all plain pickles of handles. | It breaks process pools and `comm.send`. |
| Refuse a handle's pickling while Moorings is pickling on that thread. | Chosen. It fails at the put, with the remedy, and leaves nothing behind. |

The flag is per thread, and not in a context variable as the old state was. A callback that is scheduled in `__getstate__` copies the context, and would be refused for ever. A forked child clears it.
A signal's handler or a finalizer that pickles a handle in the middle of a put is refused too, since telling it from `__getstate__` took a walk of frames.

**The rows.** Bugs 58, 433, 853 and the failed send of 228 are refused, and not fixed. A pickle that was cached before the put is an ordinary open ticket, which is a narrower contract:
the first fetch spends it, and a later one may raise `HandleExpired`. `tests/values/test_classes.py` has each case.

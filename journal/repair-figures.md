# What a failed host costs

## A full host that could no longer fetch

A fetch may take a host a quarter beyond `--memory`, because a fetched copy can be evicted. But a newcomer that had
already fetched a value counted that copy as kept. On a full cluster, a reader's host filled that quarter with such
copies (80.5 MiB of 64), and every later fetch there timed out. A test of a full store showed it in 4 runs of 17.

Now a repair keeps a fetched copy only while all that the host keeps is within its capacity. Otherwise the copy is
discarded, and the repair waits for room like any other. The test then passed 12 runs of 12. Excusing kept copies from
the fetches' limit was not built: each repair would have raised that limit further.

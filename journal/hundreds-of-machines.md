# Hundreds of machines

[With nodes as processes](overload.md), 512 hosts lose a tenth of their number in good order. But those share a kernel and a clock, and their loopback has no delay, no loss and no limit.
And 32 cores hold only four hosts of [`burst`](burst.md). That leaves two questions which only separate machines can answer.

1. Do 256 hosts lose a rack under verifying load with no saved value lost, no live host expelled, and no wait of over 1 s above the links' own?
2. Do 10,240 workers on 80 hosts hold `burst`, with its bytes scaled to the links, through the loss of a host?

*Hold* means that every exchange between the hosts that last ends with the right bytes, that no call fails, that the waits don't grow from step to step, and that the memory comes back.

---
topic: The client's rules
summary: "Four wrong answers about workers' names, and the shortcut behind them."
---

# A vacancy is not remembered

**Problem.** A tester found four wrong answers about workers' names in half an hour: bugs [3202](../bugs/3202-recv-by-name-gives-a-dead-holders-message.md), [3204](../bugs/3204-a-paused-node-makes-a-live-worker-gone.md), [3205](../bugs/3205-a-wait-for-a-name-ignores-a-longer-timeout.md) and [3207](../bugs/3207-recv-by-name-says-gone-before-a-flushed-message.md).
The node tells a worker when a name's holder goes, but not when a vacant name is taken. Yet the client kept "nobody has it" in a mark, or in an error that it raised later.

| option | verdict |
| --- | --- |
| The node also says when a name is taken | Not built. It would keep a subscription for every name that a worker ever saw vacant, and need the lease on names too. |
| Keep the mark for a second | Not built. It narrows the wrong answer, and does not end it. |
| A call acts on a vacancy only if it has just seen it | Chosen. It removes a shortcut that only bought speed. |

**Cost.** Each `recv` by the name of a worker that has gone reads the log, and waits if there is no leader. By id it does neither. The first version also cut `recv_many` to one message, which was bug 3343.

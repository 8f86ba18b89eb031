---
topic: Languages and tools
summary: "Four ways to find the handles in a body."
---

# Taking the handles out of a Python message

## The problem

`send` takes any picklable object, and the node must be told which handles are in it. At 200,000
handoffs a second, each microsecond of a handoff is a fifth of a core. Nearly every body is tiny:
`h`, `(h, 17)` or `{"step": 3, "sst": h}`.

## The options

All four are in commit `dc5470c`, chosen by `MOORINGS_CODEC`. `bench/python_messages.py` measures the
worker's own processor time for send, receive and drop together, through two real nodes. These are
median microseconds from two runs each, on 32 cores with a load average above 100. The same code
varied by up to 1.8 times between runs, so only large differences mean anything.

| way | `h` | `(h, 17)` | the dict | a namedtuple | one with 200 floats |
| --- | --- | --- | --- | --- | --- |
| `Pickler` with `persistent_id` in Python | 4.7, 4.8 | 5.7, 5.2 | 5.5, 5.7 | 9.1, 9.4 | 37, 42 |
| the same with the hook in Rust | 7.8, 5.4 | 7.7, 5.2 | 5.2, 5.4 | 9.0, 15.2 | 29, 43 |
| `pickle.dumps`, with `__reduce__` filling a thread-local list | 5.1, 6.9 | 4.3, 6.5 | 4.5, 6.6 | 7.9, 9.7 | 19, 19 |
| **direct encoding in Rust, else the Rust hook** | 0.77, 0.84 | 1.0, 1.0 | 1.2, 1.3 | 14.9, 9.1 | 48, 27 |

## The choice

The direct encoding is four to six times quicker than any pickle for the bodies that matter. It takes
only exact builtin types, and gives up at anything else, at depth 32, and at any container or long
string that it meets twice. Pickle then starts afresh, so sharing and cycles are kept.

Behind it is the Rust hook, although the thread-local list is quicker for bodies of many objects:

- Pickle remembers each object that it has reduced, so with `__reduce__` the body `[h, h]` arrives as
  one handle twice, and dropping the first kills the second. `persistent_id` is asked every time, so
  each arrives as a handle of its own, just as with the direct encoding.
- A class whose `__getstate__` calls `pickle.dumps` on a handle would get a reference into the
  thread-local list, which is worthless if it unpickles later. With the hook it gets a ticket.

## Wrong guesses

The callback for each object was expected to be the cost. For small bodies it is not: the three
pickles can't be told apart. What they share is the fixed cost of starting a pickler and an
unpickler, and only leaving pickle out removes that.

## What is left

A NumPy scalar or a namedtuple anywhere in a body sent all of it to pickle, at about ten times the
cost, [until they were encoded directly too](python-classes.md). A live handle takes 105 bytes of the process, its slot in a list included.

## The corners

These are too fine for the manual.

- A body that fails to unpickle is tried once more, since a signal's handler may have raised. If a handler raises the same class of `Exception` in both tries, that is `BadMessage`.
  Ctrl-C is never mistaken. After `MemoryError` the message is still there. But a body that runs out of memory though there is room for four times its length is `BadMessage`.
- A body arrives as pickle would give it. It is encoded directly, in a microsecond or a few, if it is made only of `None`, `bool`, `int`, `float`, `str`, `bytes`, tuples, lists, dicts, handles, NumPy's numbers, enumerations, sets, ranges, slices, `datetime`'s dates and times, named tuples, and dataclasses or other classes that don't change how they are pickled. Anything else in it, such as an array, or a container or instance that appears twice, sends it all to pickle, which takes 7 to 30 µs. So does an enumeration on early releases of Python 3.11. Lambdas, and what a notebook defines, go [with their definitions](../../docs/guide/notebooks.md#functions-and-classes-that-you-define-there).

---
topic: Languages and tools
summary: "Dataclasses, named tuples and NumPy scalars without pickle, and with its results."
---

# Dataclasses, named tuples and NumPy scalars in a message

## The problem

The [second load](second-load.md) sends a named tuple that holds a dataclass, another named tuple and two NumPy
scalars. At a tenth of full load its workers took 2.3 to 2.8 cores, about four times what those of `counts` take.
Any such object sent the whole body to pickle, and the profile was nearly all inside the interpreter: importing
each class's module again on both sides, taking a dtype apart and building it again, and allocating.

## The options

1. **Keep pickle, and tune it** (`eca7420`, removed in `3c31062`). Each thread keeps its pickler, and a NumPy
   number is written as a call of its type, without its dtype.
2. **Extend the [direct encoding](python-messages.md)** (`3c31062`). A class is examined once. If pickle would run
   none of the program's code to take an instance apart, the extension writes the same arguments and state itself,
   and the receiver takes the steps of pickle's `NEWOBJ` and `BUILD`. `017e828` added enumerations, dates and sets.

These are the workers' microseconds of CPU for each handoff, the load's own work included, in runs that alternated.
The machine was busy with other work, with 11 to 32 of its cores in use. The command was `moorings bench LOAD
--workers 100 --nodes 6 --puts 46 --values 3000 --exchanges 2 --duration 10`, with 6000 values for `counts`.

| load | before | tuned pickle | direct |
| --- | --- | --- | --- |
| `ensemble` | 136, 116, 140 | 110, 93, 114 | **58, 57, 69** |
| `ensemble` at `017e828`, with no slack; "before" sends every class to pickle | 136, 143, 141 | | **74, 71, 67** |
| `counts` | 33, 30, 34, 42, 36, 37 | | 31, 33, 74, 39, 37, 37 |

`counts` has plain bodies, and did not change. In its run of 74, the plain sockets of the floor stalled for 0.4 s too.

With warm caches, `bench/python_messages.py` gives this for send, receive and drop together. Each is the middle of
three runs, and a run takes its quickest batch, because the medians varied twofold with the machine's other work.

| µs | `84e6679` | before | tuned pickle | direct |
| --- | --- | --- | --- | --- |
| `(h, 17)` | 0.95 | 0.94 | 0.94 | 0.88 |
| `{"step": 3, "sst": h}` | 1.24 | 1.25 | 1.23 | 1.21 |
| a named tuple | | 8.4 | 7.4 | 1.7 |
| a dataclass | | 9.2 | 8.4 | 2.1 |
| `(h, np.int64)` | | 13.1 | 6.9 | 1.2 |
| all three | | 27.2 | 17.9 | 3.5 |
| `(h, date)` | | 7.1 | 6.4 | 1.8 |
| `(h, small array)`, which is still pickled | | 14.9 | 14.1 | 14.9 |

The first two columns also show that [nests](nests.md) made plain messages no slower.

## The choice

The direct encoding, which halves the workers' CPU where tuning took off a fifth. The kept pickler would save under
a microsecond on what is still pickled, and its copy of `copyreg`'s table could go stale, so it went.

Three rules keep the result the same as pickle's:

- **Encoding runs none of the program's code.** So it can give up half way, and pickle starts afresh without any
  `__reduce__` or `__getstate__` running twice. That is why classes with such hooks are not handled, though it
  would be easy to call them: one that pickles a handle would make a second ticket, which nobody would load.
- **Nothing that is remembered is trusted.** For each message the sender checks the class's hooks, bases, name and
  entry in `copyreg`, and both sides check that the name still finds the class.
- **A message stands alone.** It names its classes and their fields, so the receiver's class may differ or be
  missing, with pickle's result. No table is agreed between workers, so none can be lost with one.

`tests/messages/test_bodies.py` compares 9,000 random bodies with pickle: types, bits, the order of attributes, sharing,
cycles, and which of the classes' own methods ran. It passed on Python 3.11, 3.12 and 3.13, with NumPy 1 and 2, and
fails if hooks are not refused or not watched. It found that one odd first instance sent its class to pickle for good.

Two differences are known. Short strings and bytes that appear twice arrive as equal copies, as they did before. And
the audit event `pickle.find_class` is raised when a class is first met, not for each message.

## Wrong guesses

- **Threads.** We expected the sending and the receiving thread to fight over the GIL. In about 12 s and 240,000
  handoffs, the workers made some 6,000 of the private futex calls that the GIL and other locks use, and 185,000
  sleeps on a ring. A send keeps the GIL, and most messages arrive while the sender sleeps. So nothing was changed.
- **The warm figure.** A body like the load's saves 24 µs in a loop, and about 65 µs in the load. A worker that is woken
  for one message has cold caches, so what counts is how much code and memory a message touches.

## What is left

One sampled profile of the workers, with stacks cut at 4 KB, gave roughly these shares: decoding 15%, sleeping and
waking in `recv` 12%, encoding 6%, the rest of `send` 4%, and spinning for large puts and fetches 2%. Most of the
rest is the load's own Python. So the load's workers still take about twice what those of `counts` do.

Arrays, `datetime64`, classes with their own hooks, classes with both slots and a `__dict__`, and any object that
appears twice still send the whole body to pickle.

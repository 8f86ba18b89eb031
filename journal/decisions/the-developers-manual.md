---
topic: Knowing that it works
summary: "Why the protocol's description is ten pages that leave the thresholds out, and what checking it against the code found."
---

# The developers' manual

## The problem

The protocol had one page of 11,700 words. Each change had added a clause to it, so the six rules on
which everything rests stood beside the timers of every heuristic, in the same voice. It coined a
word for nearly every state. The map of the code named files by the dozen, and did not say where a
stream's step is decided, or which tests belong to a put.

The aim was that someone with only the README can say where a put, a handoff and a stream's step are
decided, and run their tests in under two minutes.

## Options

| option | result |
| --- | --- |
| Cut the page at its headings, and keep every rule. | Not tried. Full sentences would have made it longer, and the thresholds would still hide the rules. |
| Keep the rules that safety depends on, and outline the rest with the name of its file. | Chosen. It is ten pages of 700 to 1,300 words. The files already state their invariants, and name their constants. |
| Delete the thresholds. | Rejected, since some had no other description. They are now under "The rules in detail" on the pages of their designs. |

The pages no longer use these words, though the code still does: laden, crowded, press, yield, heir,
shed, shuffle, twin, hail, shun, slack, stray, seat, stranded, lapsed, settled, walled off,
reversal, mesh, plot and party. Where a reader needs the code's word to find something, it is given
once: `spare` for a cached copy, `nest`, `pledge`, `edition` and `scribe`.

## Which tests to run

These are single runs on six cores that were shared with other builds, at a load average of 170 or
more, so a quiet machine is faster.

| command | tests | seconds |
| --- | --- | --- |
| `make test-puts` | 72 | 84 |
| `make test-handoffs` | 155 | 46 |
| `make test-streams` | 75 | 57 |
| the three files of `make test-tour` | 134 | 48 |

Each folder fits in two minutes, but the three together do not, which is why there is a tour. The
scripted races run in 2 s, but took 100 s to compile.

## What the check against the code found

- The format of a save left out token 16, which stands for a tuple or list that has come before. A
  reader written from that page would have failed on such an object.
- The table of bounds had `once_published`, which no longer exists. It lacked `aside`, `received`
  and the owner's `saves`, `checks` and `unconfirmed`.
- The six rules' tests were first chosen by their names. Running the scripts with each `Flaw` showed
  that one guess was wrong: `an_onward_handoff_is_not_lost` passes with `CoverOnArrival`, so it is
  no test of rule 3. The page now names, for each rule, a script that fails without it.

## A newcomer's trial

A model that had not seen the project was given only the README, and four busy cores. It reached the deciding files of a put, a handoff and a stream's step in two pages, and confirmed all eleven in the source.
`make test-tour` ran their main tests in 57 s, and the three whole folders took 72, 55 and 48 s. The build before that is not counted.

It wrote a stream with two readers from the guide at the first try. Its Fortran did not compile, since the reference did not say which modules to use.
The page of the six rules said that an empty list frees a value, which leaves out tickets. It also left out values with no owner and deputies, and used "view" unexplained. Those and seven lesser points are mended.

## Installed outside the checkout

The wheel of a7a39387, and `pip install git+...` of 0cdef14b, each went into an empty environment. A copy of `examples/output` was built against each with `moorings flags --prefix`.
Both survived the kills and the stop, and matched the serial run bit for bit, over 52 and 48 days.

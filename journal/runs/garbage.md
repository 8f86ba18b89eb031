---
topic: Knowing that it works
summary: "Attacking real nodes while honest workers carry on."
---

# Garbage at a real node's doors

The decoders and rings have fuzz tests of their own. `crates/cli/tests/client/garbage.rs` asks the
larger question: with three real nodes under attack, do honest workers still get right answers, and does
all memory come back? In 20 s of each attack, beside 9,000 to 11,000 checked exchanges each, nothing went
wrong. Nor did it in three runs of 60 s with other seeds and about 180,000 senseless requests each.

Random bytes only ever test the first check that they meet. So one attack is a worker that mostly tells
the truth: it puts, sends, fetches and makes tickets, and now and then changes one field or names someone
else's value. In one short run, 8,375 of its calls succeeded and 740 failed in five different ways.

To see whether the tests can fail, we took out four checks in turn:

| Check removed | Noticed? |
|---|---|
| A ticket that is being loaded can't change what the node knows of a handle | Yes: an honest worker was expelled. |
| The owner compares a loaded handle with its own | Yes: the same. |
| A link refuses impossible counts | Yes: the connection stayed open. |
| A worker must hold the handles that it names | **No**, in a run of 4 s. Holds are counted for each holder, so a false drop takes nothing from anyone else. [A later attack](test-changes.md) does notice. |

One check of ours was wrong at first. It waited for a worker to be expelled for garbage, although that
worker had just asked to leave, and one that has left can't be expelled too. It now waits for either.

## The bug that was found

It came from the plainest test. A node with the **wrong secret** could make no connection, but it could
still join, since that takes only the registry. It then renewed its lease, so nobody would ever expel it.
By the protocol's rules, it would be chosen for backups, and after the next expulsion everyone would wait
for its report before freeing anything. One mistyped path could have done that.

The first node now writes eight bytes of an HMAC of its secret to the registry, and a node whose own
differ stops before it joins, and says why.

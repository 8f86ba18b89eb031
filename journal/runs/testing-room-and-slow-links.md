---
topic: Knowing that it works
summary: "A tester's attempts on the changes to room, slow links and bound ranks, and its verdicts on the tests that changed."
---

# Testing the changes to room, slow links and bound ranks

A model that wrote none of the code compared 7cc7b854 with the build of "Bring the record of lending's tests up to date". It used real nodes on three cores of a busy machine, so small differences in speed mean nothing.
It saw no wrong byte and no loss. It found one slowdown, and one judge that had become more lenient.

## What was tried

| change | scene | result |
| --- | --- | --- |
| Count a put once (6046) | Two large hosts among 20 each put 80 MB at once, three times. | All six were saved within 0.5 s. Before, the first two raised `StoreFull`. |
| Keep a slow link's limit (6163) | Mail floods a link of 8 Mbit/s for 12 s. Then its receiver is paused, or cut off from the sender, or the link becomes fast. | Every message came once and in order. A `dumps` waited at most 0.3 s, and another worker's sends at most 3 ms. The rate was back within a second on the fast link. |
| The same | The sender's rate while that receiver is paused. | It sent 50 to 90 messages a second for the 8 s that were watched. Before, it sent 1,500 a second for about four seconds, and then waited. The bug's page names that cost. |
| Move backups at once | A draft waits 0.2 s for room, while the only emptier host is sound, slow, or paused just then. | The wait fell to 0.08 s with the sound host. With the paused one, the owner's `dumps` and `publish` waited 1.1 s, where they took up to 0.1 s before. That was one run, and is within the promised 5 s. |
| That, and holding no put for a group | Five hosts of 80 or 100 MiB pass round values of up to 30 MB. Some runs have links of 500 Mbit/s, or pauses and cuts. | Seven runs had no error, and their rates were within the noise. Memory came back in 9 s, in the three that waited for it. |
| Huge pages in runs | Values of 2 to 260 MB end at the edges of runs, whole, reversed or in 31 parts, with and without encryption. | All 271 were right on three hosts. |
| A bound rank gives way | It shares its core with a busy thread or process. | This is [bug 6471](../bugs/6471-a-bound-worker-gives-its-turn-to-a-busy-thread.md). An occasional fetch took 5 to 8 ms, where it had taken 0.4. A new thread for each fetch was 25 times slower. |
| The same | Tight loops fetch, send and drop, or exchange through asyncio. | They did up to 38% less, in one run each, with a busy thread or without. |
| The same | Two ranks exchange on one core, and `bench/team_writer.py --bound` runs. | The exchanges and the writes were no slower. |

## The changed tests

| test | as strict as before? | why |
| --- | --- | --- |
| The unit test of bug 5771 | It was not, and now is. | Once the second attempt had ended, the first was the last one too, so the test no longer needed `resumed`, which is that bug's fix. This was read, and not tried with a broken build. "Let a backup that finds room late race the one that is pulling" restored the test letter for letter. |
| `a_slow_link_keeps_under_a_second_of_mail_and_stays_busy` | Yes. | `flood` is the old loop's body. The steps and both bounds are the same. |
| `a_long_stream_that_is_unpublished_is_ended_a_slice_at_a_time` | Yes. | It has the same three hosts, 6,000 items and bounds. The count of tickets is now asserted in the setup. |
| A `close` that raises, in `moorings check` | Yes, but for what the reference allows. | `Timeout` needs a silent host of an unflushed receiver, or trouble on the worker's own side. `Expelled` needs a fault that can expel it. Any other error is as a rule a violation. |
| A `close` that raises, in the audit | **No.** | The next paragraph says why. |

The audit's `explains_unsafe_mail` excuses both errors by a fault on any worker's host. On made-up records it accepted `Expelled` after another host had been paused for 0.5 s, which expels nobody.
It also accepted a `Timeout` that came after 1 ms, from a worker that had sent nothing. Its rule for `flush` is as loose about receivers, but no other call may raise `Expelled` so cheaply. It does object if no fault is near, and to any other error.
`Expelled` should need a fault that can end that worker. `Timeout` should need about 5 s, and trouble on its own host or on that of a worker that it has sent to. This is numbered 6472.

## Leads that were left

- The fix of bug 6471 was read, but not timed. A node that needs 2 ms twice running, as with long values, may end the giving way for 5 s. A kernel whose turns are under 2 ms may never end it.
- A container with a quota of one core counts as bound. Ranks under `SCHED_FIFO`, and C and Fortran ranks, were not tried.
- The reader in `bench/team_writer.py --bound` took 14 ms for 40 fields, against 7.8 before, but was quicker for three fields. That was one run.
- Whether a host is half full still counts each attempt of a put, so one long put that many hosts refuse may make its own host look laden.
- No host was killed during a hurried move, and no scene had racks or three copies.
- With only two hosts, a slow link's limit has no deputy to relieve it. A sender may then wait far below the 4 MiB that the reference names, for the first 10 s of a silence.

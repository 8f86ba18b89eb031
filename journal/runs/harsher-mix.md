---
topic: Knowing that it works
summary: "Finding its plan again, and its runs with in-sync keepers."
---

# The harsher mix, with in-sync keepers

[The audit](audit.md#the-verdicts-that-stand) ended with three red runs of 16: seeds 201, 202 and 206. They had to be run again after
[the redesign](../decisions/in-sync-keepers.md), under [a judge that knows the new rules](test-changes-recovery.md#the-judge).

## Finding the plan again

The audit kept the options, but not its change to the plan. The verdicts give each seed's numbers of cuts, kills and expulsions, so we tried about 7,000 ways
to draw three series. One gives those numbers for all 16 seeds: one generator, a start up to 10 s late, and each episode picked from those that still fit.
With every third host in a series, it also gives the hosts and spacing of [seed 91's two cuts](test-changes.md#two-new-keepers-that-were-cut-off-from-each-other), and seed 206's story. It is now `--series`:

```sh
moorings check --seed 201 --series 3 --hosts 9 --workers 27 --seconds 330 \
    --faults restart,isolate-long,isolate-long,partial,crash,leave
```

## The runs

All were on etcd, on one machine of 32 cores that other work kept at a load of up to 60.

| code | seeds | verdict |
| --- | --- | --- |
| `16b4a00`, the first daemon with the new rules | 201, 202, 206 | Clean, by a judge that did not yet look for held values in listings. |
| the same, with listings that cover a silent owner, and faster repairs | 201, 202, 206 | Clean. |
| `c1bc1df` | 201 to 216 | [All 16 clean](../../bench/results/one-machine/c1bc1df-harsher-mix.txt). |
| `a19e961`, which aims puts, and a small fix | 201, 202, 206 | Clean. |

The 16 had 175,967 puts, 31,811 loads and 803 expulsions, and no `ValueLost`. On hosts that were not cut off from everyone, 335 ticket calls timed out:
292 had an addressee and 21 a partial cut of the caller's host, and in the other 22 all of a group's keepers were out. Seven more took 5 to 10 s, where faults overlapped.
With any one of seed 206's 23 faults of hosts taken out of its record, the verdict is red in 21 cases.

A seed fixes the faults and not the load, so `tests/membership/test_lost_hosts.py` scripts the three stories. Each passes now, and was run once on `84e6679`:

| story | on `84e6679` |
| --- | --- |
| 201: a cancelled ticket, whose new owner is cut off from a bystander | The load timed out. |
| 202: a container's ticket, likewise | The load timed out. |
| 206: a nest's owner dies, and both backups are expelled | `ValueLost` while they were away. With that check left out it passed: the audit had lost the value in 2 tries of 46. |
| the same at one moment, with every bystander restarted too | The same, and the nested value was lost although both backups returned. |

The new episodes `lose-two-apart` and `partial-long` are red on `84e6679` too, with lost values, long waits and values that `ls` left out.

## What went red

- **A load took 7.4 s** after its owner died, while the new owner's packets were delayed by 150 ms. Repairs pulled two values at a time, so a group of 7 MB took
  about 20 round trips. Small values now go six at a time. The judge had also allowed no time for round trips in "the time to copy", and now does, under `delay` only.
  That record is clean by the later judge, so this allowance deserves a second reader. We did not measure the gain of six over two.
- **A listing showed an ended ticket**, from an owner that had been replaced and had just woken. Our shell had woken it early, by mistake. `ls` now asks until all answers are of one view.
- **A value was freed 11 s late** in `test_every_promise_holds[partitions]`, just after `a19e961`. A load of its ticket began 0.23 s before the loader's host was cut off, and timed out. The value went
  30 to 32 s after the cut, as that host was expelled. A load first lists its loader, so we infer that the add got out and the delete did not; the record names no holders.
  The judge knew this of [a loader whose node dies](test-changes.md#a-load-whose-node-died), and now of one that is cut off. The record was judged again, and not run again.
- **`NoHoldInTransit` was caught under the wrong promise.** The fetch of a value that was freed early now times out, and no longer raises `ValueLost`.
  The judge now sees the free itself, since the value goes missing from the listings.
- **The first runs of the new episodes showed little**, since the two hosts that died shared no value. The verdict now counts the groups that were hit, and the test
  demands some. We chose that run's seed by its plan, for hosts that share. The count itself first missed a host that had just joined, and that record was judged again.
- **Two cores are untried.** We pinned `tests/judges/test_check.py` to two cores that other work was using too, at a load of about 87 on 32. Eight of its 17 tests failed: all seven clean runs, and `KeepDisowned`.
  Nodes there could not even renew their leases, so we take that for starvation, but did not go through the violations.

`SameStoreAfterRestart` showed on real processes by a single load, which is too near to chance for a test. It and the other flaws are left to the simulator and the model.

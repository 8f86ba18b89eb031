---
topic: Languages and tools
summary: "What held, what could not be narrowed, and a verdict on each changed test."
---

# Trying saves in doubt and salvage

A model that had written neither tried to break [the refusal](../decisions/saves-in-doubt.md) and [salvage](../decisions/salvage.md), and checked the tests that they and [the removal of direct delivery](../decisions/removing-direct-delivery.md) changed.
It found [5251](../bugs/5251-a-run-with-two-prefixes-is-refused-after-an-upgrade.md), [5252](../bugs/5252-a-salvage-hides-a-doubt.md) and [5253](../bugs/5253-a-refusal-advises-what-was-just-tried.md).

## Can the refusal be narrower?

| idea | outcome |
| --- | --- |
| Doubt a name only if its maker's later save covers it, and a load was still giving it. | Sound, and built: it is the fix of 5251. |
| Trust two saves that have a name in common. | Two datasets can share a mesh, so bug 3684 would be back. |
| Trust two saves of the same prefix, or a maker whose later save was a job's last. | The two histories of 3684 can both be played in that way too. |
| In a manifest with no `doubted`, trust a save that can't be removed. | It may have been spared as well. |

So an archive of changing names, whose jobs end in scratch, is still refused. So is one run that the last release wrote: a job saved in its own `--checkpoint` directory, somebody left a file in that save, and later jobs had other names.
Its first job after the upgrade is refused until that save is moved. The same run on the new release goes on, since its manifests say that they doubt nothing.

Otherwise a `--checkpoint` job loads its directory before it saves there, so it doubts nothing in it. With the fix, 18 random runs of six jobs all went on. They changed release part of the way,
changed names, saved prefixes and archives in mid-run, crashed, and went back by removing the newest save. The one sample in the last release's docs that loads a save has a single save, so no doubt can arise in it.

## The last release and the new key

It ignores `doubted`, and so leaves a doubted save out, as it would have with no key. It loaded such a directory, saved there twice, and removed nothing that was in doubt. The new release then refused that directory again, though no manifest listed the doubt any more.
That inference needs a save that is replaced as a whole, so a job of the last release can erase a doubt about part of one. It also loaded a salvage, and went on from it. So the version stays 3.

`tests/saves` has three new directories: one with a doubt, a frozen node's salvage, and a run that the last release wrote.

## What held

| tried | outcome |
| --- | --- |
| Four random graphs of 150 values, with carried, nested, masked, spilled, empty and global ones, two under `--encrypt-values`, and with the arbiter and a host killed | Every byte, and which handles are equal, as before the kill |
| Names with `..`, quotes, `*` and emoji, and a directory with a quote and a newline | All loaded. `publish` itself refuses control characters. |
| A value that was saved again after a loss, also inside a container | Whole |
| A disk that is full, read-only or out of inodes; a file or a dangling link as the directory | Exit code 1, with the cause. The disks had no partial save left. |
| SIGINT, SIGTERM or SIGKILL part of the way | A partial save stays, and the next salvage there removes it. |
| Its node killed part of the way | Exit code 1, and no partial save |
| Salvaging again and again while the arbiter is replaced | Both names, or a clear refusal on the arbiter |
| A dialer with no secret, a wrong one, or no encryption | It gets neither table nor value. `crates/transport/tests/sockets/salvage.rs` keeps this. |
| Sends and receives as subscripts: about 215 forms of argument, on both releases | The same results, errors and notes, but for the wording when `self` is no worker |
| 30,000 receives and 5,000 sends, with a handler that raises every 70 µs | None was lost or doubled. |

A salvage on a member, just as another node freezes, may not yet know of that node. It lists the names that it lacks, and exits with 3.

## The changed tests

| test | verdict |
| --- | --- |
| Random histories of saves | **Too lax, and tightened.** Any later save by the same job counted as ground for a refusal, even one in the same directory. It must now be elsewhere, and be followed by a save here of a job that had not loaded the first. The copy with its doubts erased could lose any save, and now only one of version 1. With both, 96 histories passed, and the time limit of the run cut off four more. Skipping damage beside version 1 is fair, as only the new cases have such saves. |
| Two prefixes of version 1; one dataset and its maker's other | Stricter: the refusal, nothing published, and then all the data. |
| An archive that missed a save; an archive of version 1 | They expect the refusal that the rule demands, and then their old answer. As strict. |
| No right to remove the maker's other dataset | It loads by path, and asserts the same. As strict. |
| An upgraded run keeps two saves | Stricter. |
| A stalled save with no locks | The old scene had no process, so it was the same as a kill. The new one is right, but left the unreachable host untested. That now has an expected failure. |
| `test_direct.py`, `test_direct_races.py`, the junk datagrams | What was deleted needs a datagram, a door, or a message that passes a paused node. The three tests that were kept assert all that they did but counts of datagrams. The flush test no longer pauses the node, which it can't do without them. |
| `messages/test_delivery_under_faults.py`, `test_check.py`, `vandal.rs`, `wire.rs`, the audit's rule for UDP | Only the datagrams went. As strict. |
| The check's proxies | Cuts, delays, loss and corruption of streams are as they were, and the caller is still known by its address. As strict. |
| The simulator's test of datagrams, and its two flaws | The flaws were in code that has gone. Its options with no datagrams are run by other tests, but for gathered barriers together with laggards. |
| `saves/test_saves.py` | It was deleted by mistake, and is back. |

# Narrowing what the judges excuse

**The problem.** A judge passes an error if some fault explains it. Several excuses asked only whether there was such a fault anywhere, so a real bug beside it would have passed. A model that read the judges listed them as K56, K60, K61 and K64, and some eased tests as K66.

| item | was | is |
| --- | --- | --- |
| K60, a plan's wait | Any client has a fault. | A rank of its team has one, or of an earlier team in which one of those was still waiting. |
| K60, `ValueLost` from a name, a save or a load | Any two hosts died within 10 s. | The last listing shows that they kept something of that name, or one of them published it since. `tests/audit/lost_names.py`. |
| K60, a wait to read what was loaded | Any host has a fault. | As for a lookup: no log, as many silent hosts as there are copies, or a repair that is not yet due. |
| K60, a wait of a save or a load | Any host has a fault. | The same. Every host writes or reads a share, so any of them really holds it up. |
| K64, a lost name in `moorings check` | Its publisher's host died with any other. | Its object's own keepers died. A listing ties the object to the values in it, by their ticket. |
| K56 and K61, `Refused` in a plan | Any rank's put failed in that step. | It names the rank whose put failed, and that error needs a cause. [Such an error ends the team](teams-in-step.md), so every rank must raise. |
| K61, "in doubt" | Counts as `HandleExpired`. | The same. It passes only between a `recover` and 5 s after its `--accept`, and only for a ticket that may have ended. |
| K66, overload | Says nothing of the first 16 s. | In those, nobody is expelled and no value loses a copy. |
| K66, bytes sent ahead | One try in ten is enough. | The same. The tries only set the scene, which is a guess made for speed, and each try's value is checked. |
| K66, bug 1350 | `send` may block. | The same, and only past the documented limit on unread bodies. That such a send can wait for good is bug 3277. |
| K66, bug 155 | Its test could not fail. | It is an expected failure. |

Each narrower rule of a judge has a made-up record that the old rule passed, in `test_audit_judge.py` or `test_check_judge.py`.

**What is still wide.** A name that was published after the last listing, or during another fault, has an unknown backup. So has one of `moorings check` whose values are all too small to be listed.
To record the object's id at the `publish` would close that, but the client does not give it out. Where faults overlap, most waits still have a cause.

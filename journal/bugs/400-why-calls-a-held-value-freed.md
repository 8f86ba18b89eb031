# Bug 400: the command `why` called a held value freed

**How it showed.** A small value was fetched, and then went through a pickle. `moorings why` said of the new handle's id that it had been freed, and `ls` showed the value under an id that no handle had.

**Found by.** A tester of the core.

**Cause.** Such a value is saved again under a new id, but its handles show the first. Only workers knew that the two belong together.

**Fix.** The worker gives the first id when it saves a value again. The owner tells its followers, then and behind each inventory, so the pair lasts as long as the value.
`why` also asks every host for values with that first id, and `ls` shows it beside their own. Each is a stored value with its own memory, and counts as one.
As in `ls`, one of which no keeper answers can't be found.
`why` at first called it freed (bug 544). If it finds nothing, and some group has no keeper that answered, it now fails and names those hosts.

**Cost.** One more message to each backup, and an entry on each keeper, for each such value. `why` waits 2 to 6 s for any silent host; `top` and the page don't ask.
While all the keepers of any group are silent or expelled, it calls no value freed.
Beyond a hundred such values of one id, it shows holders without their names.

**Test.** All three tests in `tests/test_saved_again.py` fail without the fix.
The script that first showed it now gets the holder from `why`. It also looks for the handle's id as an `id` in `ls --json`, where it is the `first_id`: several stored values can share it.

**Attacked.** A tester saved a value again twice, and `why` named its holder after its owner was restarted, after both its first keepers had gone, and after its keepers were expelled and came back. But while they are paused or expelled, `why` says that it has been freed, and not that it is unavailable (bug 544). The script that first showed the bug still fails, only because it looks for the handle's id as an `id` in `ls`, where it is the `first_id`.

A second tester agrees about that script: the handle's id is in the text of `ls`, and in `first_id`, as the documents say, and `id` must stay unique, since one value can be saved again many times. Both tests fail on the code before the fix. For 12 values that went through a ticket, a container or a name, `why` named the holder in 60 answers of 60, across two restarts, a death and an expulsion, and called each freed once it was. It listed 3,000 copies of one value in 0.2 s.

**Attacked again.** A tester reran the script of bug 544, which passes. With one host of four killed and two copies, or after restarts, `why` still called a freed value freed. With all the keepers of a group killed, it failed for a freed value of any group, also after their expulsion, and answered again once they were declared dead (2 of 2). Its message says to wait for them, and does not mention `expel --dead`.

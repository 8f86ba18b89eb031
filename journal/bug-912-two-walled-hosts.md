# Bug 912: two hosts behind one firewall vouch for each other

**How it showed.** Two hosts were added whose firewall stood between them and the rest. Both counted as backups. One restart left 10 of 60 values out of reach, or, if they could not dial out, two deaths 25 s apart lost 30.

**Found by.** A tester of the fix for [bug 741](bug-741-a-host-that-cannot-be-dialled.md). It is what is left of that bug and of [747](bug-747-a-host-that-cannot-pull.md).

**Cause.** One dial-back that works clears a host, which then asks only that member.

**Still open.** A host could go on asking each member in turn, and need most of them. Or an owner could count only a backup with which its own dial-back works. Neither was tried.

**Test.** `test_two_hosts_behind_one_firewall_do_not_vouch_for_each_other` in `tests/test_shut_off_hosts.py` is expected to fail.

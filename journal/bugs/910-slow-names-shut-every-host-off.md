# Bug 910: a slow or absent name service shut every host off

**How it showed.** Hosts advertised names, and the name server took 1.5 s, or stopped. Within 15 s every put raised `NotSaved`, and nothing was repaired. Two deaths 30 s apart lost values.

**Found by.** A tester of the fix for [bug 741](741-a-host-that-cannot-be-dialled.md), which caused it.

**Cause.** A dial-back's 1.2 s included looking up the name. And no repair went to a host that was shut off ([bug 913](913-no-repair-onto-the-only-host.md)).

**Fix.** The name is looked up first. If that fails or takes half a second, the dial-back goes to where the name last led. A name that this node has never found gets 3 s.

**Cost.** A host that loses its name service while it runs is not shut off for that, though it can open no new connection. Only the rule of [bug 795](795-a-lossy-backup-is-never-replaced.md) then replaces it.

**Test.** `test_an_outage_of_the_name_service_shuts_nobody_off` in `tests/networks/test_shut_off_hosts.py` fails without the fix.

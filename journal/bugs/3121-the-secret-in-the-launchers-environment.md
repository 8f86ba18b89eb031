# Bug 3121: a job's secret goes through its launcher's environment

**Found by.** A model that showed the items of the known list.

**How it showed.** With what `mpirun` was given to forward, one more node joined a running job, and replaced a published value.

**Cause.** One secret both let the supervisors call back, and was the cluster's.

**Fix.** The launcher forwards a token. As many callers as there are hosts may use it, and are told the secret over TLS. One more fails the start. Once all have joined, the port takes only the secret, so the token can't reconnect or announce a death.
A private file was no choice, since hosts need share no folder. A second port for the token would have needed a second connection from each host, for no gain.

**What is left.** Someone who overhears the token during the start, and keeps a real host from calling until the start is over, takes its place. The hosts share nothing else by which to tell them apart. The page on security says so.

**Cost.** The version of that connection rises to 3. A supervisor whose connection breaks after it has joined can't reconnect until the last host has.

**Test.** `tests/networks/test_security.py`.

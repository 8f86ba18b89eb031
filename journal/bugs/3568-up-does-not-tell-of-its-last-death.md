# 3568: up does not tell of its last death

**Found by** a model that tested the operator's tools.

**How it showed.** The last node of `up --join` dies. The cluster is never told, so with one other host every lookup times out. Run `expel --dead`.

**Cause.** `announcing_deaths` speaks only through this launcher's own live nodes, and tries for ever with none.

**Given up.** A cluster takes orders only through one of its own nodes' sockets, and this launcher has none left. A way in from outside would be a new interface. It now prints the command to run, which is no fix.

**Test.** `test_up_join_tells_of_its_last_nodes_death` in `tests/operations/test_deaths_of_added_hosts.py`.

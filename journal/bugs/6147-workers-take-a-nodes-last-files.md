# Bug 6147: workers take a node's last open files

**Found by.** A model that tested stress and scale.

**How it shows.** A host has a hard limit of 1,024 open files, and idle workers connect until one is refused, after about 970. Puts and fetches of 30 MB then stood still for 35 s or more in 8 runs of 9. In two they failed, with errors that blame silent or full hosts. With 800 workers they take under a second.

**Cause.** `Porter::admit`, in `crates/daemon/src/listener.rs`, refuses a worker only when a call fails for want of files. Connections for values are made only when first wanted, and nothing is kept back for them.

**Not fixed.** It was left for worse bugs, and no fix was tried. The node should keep its transport's files in reserve, as forwarding does.

**Test.** `test_a_node_that_can_take_no_more_workers_still_has_files_for_its_puts`, in `tests/networks/test_crowded_hosts.py`, is expected to fail. It depends on which connections are already open, so it is not strict.

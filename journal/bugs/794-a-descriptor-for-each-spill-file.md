# Bug 794: spill files could use up a node's descriptors

**How it showed.** One lasting copy among every 256 MiB that was ever spilled kept a file open: 4,096 for each terabyte written, however little of it was left. A node that runs out of descriptors can take no worker and no link.
That was first shown on the spill files alone. As bug 746, a running node with a limit of 64 raised `StoreFull` after 9 GB of puts, with 130 MB alive.

**Found by.** A tester suspected it, and a developer showed it. A tester of the operator's tools found it too, as bug 746.

**Cause.** A file took copies until it was 256 MiB long, and is closed only with its last.

**Fix.** That length doubles for every eight files that are open, up to a terabyte, or half of the limit on a file's size. What has been freed is a hole, and takes no room. So a terabyte needs under a hundred.

**Cost.** None. The first 2 GiB are laid out as before.

**Test.** `one_lasting_copy_in_every_256_mib_of_a_terabyte_needs_few_descriptors`, in `crates/spill/src/files.rs`, fails without the fix.

**Attacked (bug 746).** A tester reran the case of bug 746 on a running node: after 18 GiB of puts it had 53 descriptors, under the limit of 64 at which puts had failed. After 20 GiB in another run there were 27 files, the longest of 2 GiB, all 163 lasting values were right, and they took 3 MiB of the disk. Every file was closed with its last value. The unit test and the limit on a file's size were only read.

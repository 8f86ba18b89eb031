# Bug 5015: shared huge pages bring freed memory back

**Found by** a model that tried the settings of real sites, in a guest kernel.

**How it showed.** With `transparent_hugepage/shmem_enabled` at `always`, a worker put values of some megabytes between values of 20 KB, and dropped the long ones. The store then grew again, though the node counted it as nearly empty.
With `never`, which is the usual setting, the memory went.

**Cause.** The node punches holes for what is freed, and `khugepaged` fills them in to make a huge page around each value that stays. That breaks Promise 5.

**Not fixed.** `MADV_NOHUGEPAGE` on the store's mappings would keep `khugepaged` away. But we tried it on a shared file, and `MADV_COLLAPSE` then fails with `EINVAL`. That is how a store gets its own huge pages, and small ones [cost several times as much](../decisions/full-stores.md#cold-memory).

Two designs are left, and each needs a guest kernel to check it. Every mapping could opt out, and huge pages be made through a short-lived one that does not. Or the mappings could opt out only on a host with that setting, and be slower there.

**Test.** There is none, since the scene changes the kernel's settings. So it is among [the limits](../../docs/reference/limits.md#the-hosts-memory), and not the known issues, each of which has a test.

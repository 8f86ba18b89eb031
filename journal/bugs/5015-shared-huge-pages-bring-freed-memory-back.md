# Bug 5015: shared huge pages bring freed memory back

**Found by** a model that tried the settings of real sites, in a guest kernel.

**How it showed.** With `transparent_hugepage/shmem_enabled` at `always`, a worker put values of some megabytes between values of 20 KB, and dropped the long ones. The store then grew again, though the node counted it as nearly empty.
With `never`, which is the usual setting, the memory went.

**Cause.** The node punches holes for what is freed, and `khugepaged` fills them in to make a huge page around each value that stays. That breaks Promise 5.

**Fix.** On a host with that setting, or `within_size` or `force`, every shared mapping has `MADV_NOHUGEPAGE`. `MADV_COLLAPSE` then fails with `EINVAL`, and that is how a store gets its own huge pages. So the advice is lifted from those 2 MiB for the length of that call.

To opt out on every host would need no look at the setting. But newer kernels then map even a huge page that exists as small ones, and the usual setting needs no help.

**Tests.** The bug's scene passes in Debian's 6.1 kernel under QEMU. Before, a store with 3 MiB in use took 150 MiB there. CI can't change the setting, so `test_no_mapping_of_a_store_lets_the_kernel_fill_its_holes` in `tests/networks/test_kernels_and_networks.py` shows it to the processes, and checks their mappings' flags.

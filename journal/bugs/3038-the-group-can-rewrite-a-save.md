# Bug 3038: the group could rewrite a save

**Found by.** A model that showed the items of the known list.

**How it showed.** Under umask 002 every file was writable by the group, and `load` took an edited object.

**Cause.** No mode was given.

**Fix.** Files get at most 0644 and folders 0755. So a colleague can no longer remove another's old saves. A load does not look at modes or owners, since saves of version 1 and a colleague's must still open. Those keep the modes that they have, as does a directory that the user made.

That breaks no promise. The earlier release promised no mode, and the manual says that a save is not authenticated, and that whoever can write to a directory above it can replace it. The changelog gives the `chmod` for old saves.

**Test.** `test_only_its_owner_can_change_a_save_whatever_the_umask`, in `tests/saves/test_checkpoints.py`.

# Bug 3279: the directories above a node's socket are not checked

**Found by.** A model that listed what the project's own records admit.

**How it shows.** A node listens in a directory whose parent anyone can write to. The page on security admits it. Both ends check the user, so the harm is that workers can't connect.

**Cause.** Only the owner of the socket's own directory is checked.

**Given up.** A refusal would stop nodes that run today under a shared scratch directory, to prevent only that they might later be hidden. No value can be read or changed that way.

**Test.** `test_a_node_does_not_listen_where_anyone_can_move_its_directory`, in `tests/operations/test_other_users.py`, is expected to fail.

# Bug 3279: the directories above a node's socket are not checked

**Found by.** A model that listed what the project's own records admit.

**How it shows.** A node listens in a directory whose parent anyone can write to. The page on security admits it. Both ends check the user, so the harm is that workers can't connect.

**Cause.** Only the owner of the socket's own directory is checked.

**Fix.** A node refuses a socket below a directory of its user's that anyone can write to, and that is not sticky. The message gives the `chmod` that mends it. The rest is [bug 3883](3883-shared-directories-above-a-socket.md).

**Test.** `test_a_node_does_not_listen_where_anyone_can_move_its_directory`, in `tests/networks/test_security.py`.

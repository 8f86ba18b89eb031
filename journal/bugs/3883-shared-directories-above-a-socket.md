# Bug 3883: shared directories above a node's socket

**Found by** the model that fixed [bug 3279](3279-the-directories-above-a-socket.md).

**How it shows.** A directory above the socket's is another user's, or a group can write to it, or it is the temporary directory and is not sticky. Others can move it, so that workers don't find their node.

**Cause.** Those are not refused.

**Given up.** A refusal would stop nodes in a project's scratch space, and in containers whose `/tmp` has mode 777, where the user can't mend it.
A second, abstract socket can't be moved. But two jobs with a private `/tmp` each would share its name, and a worker could reach the wrong node. Neither was built.

**Test.** The second case of `test_a_node_does_not_listen_where_anyone_can_move_its_directory`, in `tests/networks/test_security.py`, is expected to fail.

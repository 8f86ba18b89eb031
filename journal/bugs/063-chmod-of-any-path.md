# Bug 63: another user could make a starting node `chmod` any path

**How it showed.** Another user made `/tmp/moorings-UID` first, and swapped it for a directory with a link in it. The node set the link's target to mode 600.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The node accepted any directory, bound its socket, and then changed the mode by path.

**Fix.** The socket has its mode before it is bound, so there is no `chmod`. A directory, or a link to one, that is neither the user's nor root's is refused.

**Cost.** A `--socket` directly in another user's directory is refused. In a user namespace that does not map root, that includes `/tmp` itself, but not a directory of one's own in it.

**Test.** `test_a_node_refuses_to_listen_in_another_users_directory` in `tests/networks/test_security.py`, and `a_socket_is_made_private` in `crates/shm/tests/fork.rs`.

**Attacked.** A second reader saw the old node start in another user's directory, which the test forbids. The list of members that is now kept beside the socket was read too: it follows no link when it is written.

# Bug 86: a burst of messages kept a node from the view that they waited for

**How it showed.** A node was one view behind and could not reach etcd. Of 10,000 messages to it none arrived until etcd answered again.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Such a node asks the sender for the view. The answer queued behind the messages, and the 4,097th of those closed the connection, every time.

**Fix.** The limit does not apply between asking a peer for its view and getting its answer.

**Cost.** In that time the receiver may hold the sender's whole backlog, which the sender's own limit bounds.

**Test.** `a_view_that_was_asked_for_gets_past_any_number_of_messages_that_wait_for_it`, in `crates/protocol/tests/hosts/links.rs`, fails without the fix.

**Attacked.** A second reader only read the change and its test, and found nothing.

# 5333: a forked child ends before its mail is safe

**Found by** a model that [tried to break](../runs/safe-mail-checked.md) the rule for [safe mail](../decisions/safe-mail.md).

**How it showed.** A `multiprocessing.Process` sent 100 messages to a paused host and returned. Its host died just after `join`, and none arrived, though a normal exit is promised to wait.

**Cause.** Children of `fork` and of the fork server end with `os._exit`, which runs no hook of the interpreter's.

**Fix.** A finalizer of `multiprocessing` waits for the mail, after the others. It is made again after the fork server's child has loaded its arguments, which can connect.

**Test.** `test_a_host_may_die_as_soon_as_a_forked_sender_has_ended` in `tests/messages/test_delivery_under_faults.py`.

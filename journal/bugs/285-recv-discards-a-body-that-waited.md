# Bug 285: `recv` discarded a message whose own code had waited in vain

**How it showed.** A body's `__setstate__` raised `Unavailable`, as a fetch may while a host is away. `recv` raised `BadMessage`, and the message and its values were gone.

**Found by.** A tester of the clients, by reading.

**Cause.** Only a signal's exception was told from a bad body.

**Fix.** `Unavailable` and `Timeout` are raised as they are, as from a plain `pickle.loads`, and the message is put back. `recv_many` stops short of such a message, unless it is the first.

**Cost.** A message whose code always raises one of those stays first in line for a `recv` that matches it. `loads` and `lookup` now raise those too, in place of `BadMessage`.

**Test.** `test_a_message_whose_own_code_waited_in_vain_can_be_received_again` in `tests/processes/test_signals.py`.

**Attacked.** A tester read the change, and ran its test on Python 3.11, 3.12 and 3.13. Nothing was found beyond the cost above.

# Bug 48: `recv_many` hands its error to another receiver

**How it showed.** A stream had a message that could not be unpickled. Its reader saw a gap and no error, and the reader of another sender's messages got `BadMessage`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** `recv_many` kept the error for the worker's next receive of any kind.

**Fix.** It puts the bad message back, so the next call that wants that message meets the error itself. It also stops short of a long message whose fetch may have failed.

**Cost.** Such a message is unpickled twice.

**Test.** `test_a_bad_message_behind_good_ones_is_reported_to_its_own_receiver` in `tests/processes/test_interruptions.py`, blocking and with asyncio.

**Attacked.** A second reader read the fix and reran its test, and found nothing.

"""A `send` that waits for a receiver which then goes."""

import pytest

import moorings
from support import await_empty
from support.open_bugs import begin


def test_a_blocked_send_raises_if_its_receiver_goes(a, b):
    with pytest.raises(moorings.Timeout):
        while True:
            a.send(b.id, bytes(30_000), timeout=3)
    with a.put(bytes(100_000)) as handle:
        sending = begin(a.send, b.id, handle)
        with pytest.raises(TimeoutError):
            sending.result(0.5)
        b.close()
        assert isinstance(sending.exception(30), moorings.PeerGone)
    await_empty(a)

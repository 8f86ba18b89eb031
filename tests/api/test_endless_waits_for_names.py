"""An infinite timeout is no shorter than a finite one."""

import math
import time

import moorings
from support.open_bugs import begin, must_not_raise


def test_a_send_with_an_infinite_timeout_waits_for_its_name(start, connect):
    here, there = start(2, expel_after=4).nodes
    sender = connect(here)
    sending = begin(lambda: sender.send("late", 1, timeout=math.inf))
    time.sleep(8)
    late = connect(there, "late")
    with must_not_raise(moorings.PeerGone):
        sending.result(timeout=10)
    assert late.recv(timeout=10).body == 1

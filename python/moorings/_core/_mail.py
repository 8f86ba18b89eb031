"""Sends and receives that no signal parts from their results, if they are called directly.

Python runs handlers as a native call returns, and then throws its result away. It runs none after
a subscript, or as one Python function returns to another. So each call is made by a subscript, and
nothing may follow that.
"""

import functools
from typing import TYPE_CHECKING

from .. import _native

_Native = _native.Worker
_SEND, _RECV, _RECV_MANY = _native.Last.SEND, _native.Last.RECV, _native.Last.RECV_MANY


class Worker(_Native):
    if not TYPE_CHECKING:

        @functools.wraps(_Native.send)
        def send(self, to, body, *, tag=None, timeout=None):
            return _SEND[self, to, body, tag, timeout]

        @functools.wraps(_Native.recv)
        def recv(self, *, sender=None, tag=None, timeout=None):
            return _RECV[self, sender, tag, timeout]

        @functools.wraps(_Native.recv_many)
        def recv_many(self, max, *, sender=None, tag=None, timeout=None):
            return _RECV_MANY[self, max, sender, tag, timeout]

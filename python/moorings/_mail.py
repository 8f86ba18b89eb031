"""Sends, receives and loads that no signal parts from their results, if they are called directly.

Python runs handlers as a native call returns, and then throws its result away. It runs none after
reading an attribute, or as one Python function returns to another. So each call is made by reading
one, and nothing may follow that.
"""

import functools
import operator
from typing import TYPE_CHECKING

from . import _native


class Last(functools.partial[object]):
    __slots__ = ()
    result = property(operator.call)


_Native = _native.Worker


class Worker(_Native):
    if not TYPE_CHECKING:

        @functools.wraps(_Native.send)
        def send(self, to, body, *, tag=None, timeout=None):
            return Last(_Native.send, self, to, body, tag=tag, timeout=timeout).result

        @functools.wraps(_Native.recv)
        def recv(self, *, sender=None, tag=None, timeout=None):
            return Last(_Native.recv, self, sender=sender, tag=tag, timeout=timeout).result

        @functools.wraps(_Native.recv_many)
        def recv_many(self, max, *, sender=None, tag=None, timeout=None):
            return Last(
                _Native.recv_many, self, max, sender=sender, tag=tag, timeout=timeout
            ).result

"""What can go wrong. Each error's message says what happened and what to do."""


class Error(Exception):
    """The base of every error that Moorings raises."""


class Expelled(Error):
    """This worker was expelled, or its node died. Its handles are void; `connect` again."""


class ValueLost(Error):
    """Each of the value's keepers is known to have died, or can't read its copy. This is final."""


class Unavailable(Error):
    """The value or the node can't be reached now. Trying again may work."""


class NotSaved(Error):
    """A put could not be saved. No handle exists, and its memory is reclaimed."""


class StoreFull(Error):
    """No room came free in time. Nothing already saved is ever evicted."""


class HandleDropped(Error):
    """The handle was used after `drop`."""


class HandleExpired(Error):
    """The ticket was spent or cancelled, and the value has been freed."""


class BadHandle(Error):
    """The handle or ticket is malformed, meant for others, or from another cluster."""


class PeerGone(Error):
    """The receiver does not exist, has left or was expelled."""


class NotFound(Error, KeyError):
    """Nothing is published under that name."""

    __str__ = Exception.__str__  # a KeyError would put its message in quotes


class Timeout(Error, TimeoutError):
    """The call's `timeout` ran out."""


class Unconfirmed(Timeout):
    """An append's time ran out, but it goes on. Call `flush`, and don't repeat it."""


class _Unreachable:
    """Holds a second class called `Timeout`, where pickle can find it."""

    class Timeout(Timeout, Unavailable):
        """The `timeout` ran out because a host could not be reached. Catch it as either."""


class Refused(Error, ValueError):
    """A wrong version, a name in use or a bad argument: trying again will not help."""


class BadIndex(Refused, IndexError):
    """An index of a handle is out of range, or is not one of NumPy's basic kinds."""


class BadMessage(Error):
    """A message's body could not be unpickled. It is discarded; no other message is affected."""

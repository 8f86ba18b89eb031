"""The handles that objects pickle for themselves, as in `__getstate__`, during an outer pickling.

Such an inner pickle usually goes into the object's state, and then the outer one must hold its
handles for every load. But it may go anywhere, and then it needs a ticket as any plain pickle does.
So each handle has both, and its ticket ends only when it is found in the outer pickle, or loaded.
A pickling that fails, or is thrown away, ends only the tickets that are found in it.

An object may keep such a pickle, and give it to a later outer one, which never meets the handle.
So a mark says how to hold its value again, and an outer pickle holds all whose marks are in it.
If such a value has gone, the outer pickle is refused, as one with a dropped handle is.
"""

import binascii
import contextlib
import copyreg
import importlib
import io
import itertools
import math
import pickle
import re
import zlib
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, NamedTuple

from ._native import Handle, awake_seconds
from ._signals import Suppress, handlers, is_from_handler
from .errors import BadHandle, HandleExpired, Timeout

# Text is written in the same way by every protocol.
# It has a cluster's id, the value's id, and a cancelled ticket, which can be loaded while
# the value is held.
MARK = re.compile(rb"moorings-inner-[0-9a-f]{16}(?:-(?:[0-9a-f]{2})++){2};")
MARKS_START = re.compile(rb"moorings-inner-[0-9a-f-]*+\Z")
BASE64 = re.compile(rb"[A-Za-z0-9+/=\n]{64}")
PICKLE = b"\x80\x02", b"\x80\x03", b"\x80\x04", b"\x80\x05"
ZLIB, GZIP, BZIP2, XZ = b"x", b"\x1f\x8b", b"BZh", b"\xfd7zXZ"
ZLIB_OR_GZIP = 32 + zlib.MAX_WBITS
# A send with `timeout=0` must not fail only because a ticket takes a round trip.
LEAST_PATIENCE_SECONDS = 1.0
MOST_LAYERS = 32
PIECE_BYTES = 1 << 16
LOOP_SECONDS = 0.02
# Stand-ins for what runs none of the program's code, and only keeps what it is given.
CONTAINERS: dict[tuple[str, str], Any] = {
    ("collections", "Counter"): dict,
    ("collections", "OrderedDict"): OrderedDict,
    ("collections", "defaultdict"): defaultdict,
    ("collections", "deque"): deque,
    ("numpy._core.numeric", "_frombuffer"): lambda *parts: parts,
    ("numpy.core.numeric", "_frombuffer"): lambda *parts: parts,
}


class LongSearch(Exception):
    """An event loop's thread has unpacked for `LOOP_SECONDS`, and leaves the search to another."""


class InnerHandle(NamedTuple):
    saved: Handle
    ticket: bytes
    address: str
    mark: str


class InnerHandles:
    """Those of one outer pickle."""

    are_about = False
    """Whether this process has made or read any. If not, no pickle is searched for earlier ones."""

    def __init__(self, timeout: float | None, is_on_loop: bool = False) -> None:
        self.is_on_loop, self.is_cancelled = is_on_loop, False
        self._patience = max(LEAST_PATIENCE_SECONDS, math.inf if timeout is None else timeout)
        self.handlers = handlers()
        """As they were before the pickling."""
        self.all: list[InnerHandle] = []
        self.tries: list[Any] = []
        """For each time that the object has been pickled, a memo or a list of what was written."""
        self.second_try: Any = {}
        """The memo of the one that has replaced the first, if any."""
        self._tickets: dict[bytes, tuple[Handle, bytes]] = {}

    def add(self, handle: Handle) -> int:
        """Gives its place in `all`."""
        InnerHandles.are_about = True
        saved, cancelled, ticket, address = self._wait_for(handle._saved_with_ticket)
        cluster = saved.holder.partition("-")[0]
        mark = f"moorings-inner-{cluster}-{handle.id.encode().hex()}-{cancelled.hex()};"
        self._tickets[mark.encode()] = saved, ticket
        self.all.append(InnerHandle(saved, ticket, address, mark))
        return len(self.all) - 1

    def hold_earlier_ones_in(
        self, data: bytes, buffers: Iterable[Any], strings: list[Any]
    ) -> list[Handle]:
        """`strings` are those that `data` has in it. Their tickets are left as they are."""
        if not self.are_about:
            return []
        held, expired = [], set()
        for mark in self._wait_for(self._marks_among, strings) - {inner.mark for inner in self.all}:
            try:
                held += self._wait_for(_hold, mark)
            except HandleExpired as error:
                if is_from_handler(error, self.handlers):
                    raise
                expired.add(mark)
        if expired and (given := _given_to_code(data, buffers)) is not None:
            expired &= self._wait_for(self._marks_among, given)
        if expired:
            value_id = bytes.fromhex(min(expired).split("-")[-2]).decode(errors="replace")
            raise HandleExpired(
                f"this object has an earlier pickle of a handle to {value_id}, which has expired; "
                "leave that out, or have __getstate__ pickle the handle each time, "
                "or keep the container that it came in"
            )
        return held

    def _marks_among(self, things: list[Any], timeout: float) -> set[str]:
        def check() -> None:
            seconds = awake_seconds() - began
            if self.is_cancelled or seconds > timeout:
                raise Timeout("timed out looking for handles in compressed data; allow more time")
            # Tickets that this pickling has made must be ended before it returns or raises.
            if self.is_on_loop and seconds > LOOP_SECONDS and not self.all:
                raise LongSearch

        parts, began = _strings_of(things), awake_seconds()
        return {mark.decode() for part in parts for mark in marks_in(memoryview(part), check)}

    def _wait_for(self, call: Callable[..., Any], *arguments: Any) -> Any:
        """All such calls share one timeout, of which the pickling itself uses nothing."""
        began = awake_seconds()
        result = call(*arguments, self._patience)
        self._patience -= awake_seconds() - began
        return result

    def spare_those_in(self, data: bytes) -> None:
        """And those in its memo, so that whatever shows in another try shows in this one."""
        for part in itertools.chain([data], _strings_of(self.second_try)) if self._tickets else ():
            for mark in marks_in(memoryview(part)):
                self._tickets.pop(mark, None)

    def withdraw_those_in(self, parts: Iterable[Any]) -> None:
        """And those in any of the tries."""
        parts = itertools.chain(parts, *map(_strings_of, self.tries))
        marks = (mark for part in parts for mark in marks_in(memoryview(part)))
        while self._tickets and (mark := next(marks, None)):
            if found := self._tickets.pop(mark, None):
                found[0]._withdraw(found[1])

    def end(self) -> None:
        """A copy of the context may keep this object for long."""
        self.tries.clear()
        self.second_try = {}
        self._tickets.clear()


def _hold(mark: str, timeout: float) -> list[Handle]:
    """Nothing if it only looks like a mark."""
    from ._worker import _programs_worker_in

    *_, cluster, _, ticket = mark.removesuffix(";").split("-")
    with Suppress(BadHandle):
        return [_programs_worker_in(cluster, "").loads(bytes.fromhex(ticket), timeout=timeout)]
    return []


def _given_to_code(data: bytes, buffers: Iterable[Any]) -> list[Any] | None:
    """What a load of this pickle would pass to any class or function, if that can be told.

    The rest lies in plain lists and the like, and comes back as the bytes that it is.
    """
    given: list[Any] = []

    class Inert:
        """Stands for each of them, and for what they make, so that none is run."""

        def __new__(cls, /, *arguments: Any, **keywords: Any) -> Any:
            given.append((arguments, keywords))
            return super().__new__(cls)

        def __call__(self, *arguments: Any) -> Any:
            return Inert(*arguments)

        __setitem__ = __setstate__ = extend = __call__

    class Reader(pickle.Unpickler):
        persistent_load = Inert

        def find_class(self, module: str, name: str) -> Any:
            return CONTAINERS.get((module, name)) or type(name, (Inert,), {})

    # All unpicklers share what they find for an extension code.
    if not vars(copyreg)["_extension_registry"]:
        with Suppress(pickle.UnpicklingError, TypeError):  # as for a class that the pickle defines
            Reader(io.BytesIO(data), buffers=buffers).load()
            return given
    return None


def _strings_of(memo: Any) -> Iterator[Any]:
    """A pickler that fails has not written all that it has met, but it remembers it."""
    left, seen, earlier = [memo.copy()], {}, handlers()
    while left:
        if id(item := left.pop()) in seen:
            continue
        seen[id(item)] = item
        if type(item) in (list, tuple, set, frozenset, deque):
            left += item
        elif type(item) in (dict, OrderedDict, defaultdict):
            left += [*item, *item.values(), *getattr(item, "__dict__", {}).values()]
        elif type(item) is str:
            yield item.encode("latin-1", "ignore")
        else:
            try:
                view = memoryview(item).cast("B")
            except (TypeError, ValueError, BufferError) as error:
                if is_from_handler(error, earlier):
                    raise
                continue
            yield view


def marks_in(
    data: bytes | memoryview, check: Callable[[], None] = lambda: None, layer: int = 0
) -> Iterator[bytes]:
    """It sees through the standard library's compression, and base 64. Nothing is run.

    The search that ends a ticket and the one that holds its value again must see the same.
    `check` is called for each piece that is unpacked, and may raise.
    """
    yield from MARK.findall(data)
    for content in _contents(data, check) if layer < MOST_LAYERS else ():
        yield from marks_in(content, check, layer + 1)


def _may_be_pickle(start: bytes) -> bool:
    return start.startswith((*PICKLE, ZLIB, GZIP, BZIP2, XZ)) or bool(BASE64.match(start))


def _contents(data: bytes | memoryview, check: Callable[[], None]) -> Iterable[bytes]:
    """Of compressed data that is no pickle, only the marks."""
    start = bytes(data[:8])
    if start.startswith(PICKLE):
        return strings_in(bytes(data))
    if start.startswith((ZLIB, GZIP)):
        if (marks := _marks_unless_pickle(_zlib_pieces(data), check)) is not None:
            return marks
        with Suppress(zlib.error):
            return [zlib.decompress(data, ZLIB_OR_GZIP)]
    if start.startswith((BZIP2, XZ)):
        with Suppress(ImportError):
            codec = importlib.import_module("bz2" if start.startswith(BZIP2) else "lzma")
            errors = ValueError, EOFError, getattr(codec, "LZMAError", OSError)
            if (marks := _marks_unless_pickle(_pieces(data, codec, errors), check)) is not None:
                return marks
            with Suppress(*errors):
                return [codec.decompress(data)]
    if BASE64.match(data):
        with Suppress(binascii.Error):
            return [binascii.a2b_base64(data)]
    return []


def _zlib_pieces(data: bytes | memoryview) -> Generator[bytes, None, None]:
    reader, file = zlib.decompressobj(ZLIB_OR_GZIP), io.BytesIO(data)
    with Suppress(zlib.error):
        while not reader.eof and (packed := reader.unconsumed_tail or file.read(PIECE_BYTES)):
            yield reader.decompress(packed, PIECE_BYTES)
        yield reader.flush()


def _pieces(data: bytes | memoryview, codec: Any, errors: Any) -> Generator[bytes, None, None]:
    with Suppress(*errors), codec.open(io.BytesIO(data)) as file:
        while piece := file.read(PIECE_BYTES):
            yield piece


def _marks_unless_pickle(
    pieces: Generator[bytes, None, None], check: Callable[[], None]
) -> list[bytes] | None:
    # Python would ignore a signal's exception if it closed the generator by itself.
    with contextlib.closing(pieces):
        check()
        if _may_be_pickle(head := next(pieces, b"")):
            # It is about to be unpacked whole, which nothing can stop. This shows if there is time.
            for _ in pieces:
                check()
            return None
        marks, rest = [], b""
        for piece in itertools.chain([head], pieces):
            check()
            text = rest + piece
            marks += MARK.findall(text)
            unfinished = MARKS_START.search(text)
            rest = unfinished[0] if unfinished else text[-len("moorings-inner") :]
        return marks


def strings_in(data: bytes) -> Iterator[bytes]:
    """The byte strings in a pickle, for as far as it is one. Nothing in it is run."""
    import pickletools

    with Suppress(ValueError, OverflowError):
        for _, argument, _ in pickletools.genops(data):
            if isinstance(argument, bytes):
                yield argument
            elif isinstance(argument, str):  # as bytes are written before protocol 3
                yield argument.encode("latin-1", "ignore")

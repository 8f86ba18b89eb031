import os
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any, Generic, Literal, Self, TypeAlias, TypeVar, final, overload

import numpy

_Bytes: TypeAlias = bytes | bytearray | memoryview
_Addressee: TypeAlias = str | Worker | AsyncWorker
_Packed: TypeAlias = tuple[list[Any], list[Handle], bytes, str, Sequence[_Addressee]]
# A timeout, and whether to give a `Call` in place of the result.
_How: TypeAlias = tuple[float | None, bool]

_Result = TypeVar("_Result")

VERSION: str

@final
class Handle:
    """Keeps one value alive until it is dropped. Handles to the same value are equal."""

    @property
    def id(self) -> str:
        """The value's id, which is never reused."""
    @property
    def nbytes(self) -> int:
        """The value's size."""
    @property
    def shape(self) -> tuple[int, ...] | None:
        """An array's shape, known without a fetch."""
    @property
    def dtype(self) -> numpy.dtype[Any] | None:
        """An array's dtype, known without a fetch."""
    @property
    def ndim(self) -> int | None:
        """An array's number of dimensions, known without a fetch."""
    @property
    def hosts(self) -> list[str]:
        """The ids of the nodes that keep the value, the owner first."""
    @property
    def holder(self) -> str:
        """The id of the worker that holds this handle."""
    @property
    def dropped(self) -> bool: ...
    @property
    def carried(self) -> bool:
        """Whether the bytes go wherever this handle goes, as a small value's do after a fetch."""
    def fetch(self, *, writable: bool = False, timeout: float | None = None) -> Any:
        """A read-only array, a read-only memoryview of bytes, or the object. It outlives `drop`."""
    def fetch_async(self, *, writable: bool = False) -> Future[Any]:
        """Starts a `fetch`."""
    def __getitem__(self, index: Any, /) -> Any:
        """`fetch()[index]` for NumPy's basic indices, moving only that part."""
    def fetch_slab(self, index: Any, *, timeout: float | None = None) -> Any:
        """`self[index]` with a time limit. `numpy.s_[:, -2:]` makes an index."""
    def fetch_rows(
        self, start: int | None, stop: int | None, *, timeout: float | None = None
    ) -> Any:
        """`fetch()[start:stop]` of an array or of bytes, moving only that part."""
    def drop(self) -> None:
        """Lets go of the value, as garbage collection and the end of a `with` block also do."""
    def __array__(self, dtype: Any = None, copy: bool | None = None) -> numpy.ndarray[Any, Any]:
        """The fetched array, for `numpy.asarray`, `numpy.save` and the like."""
    def __dlpack__(self, **options: Any) -> Any:
        """The fetched array, for `numpy.from_dlpack` and the like."""
    def __dlpack_device__(self) -> tuple[int, int]: ...
    def _fetch_slab(
        self, start: int, run_bytes: int, axes: list[tuple[int, int]], timeout: float | None
    ) -> Buffer: ...
    @property
    def _mask(self) -> Any: ...
    @property
    def _meta(self) -> bytes: ...
    def _bare(self) -> Handle: ...
    def _fetch_bytes(self) -> Buffer: ...
    @property
    def _holds_stored_values(self) -> bool: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...
    def __copy__(self) -> Self: ...
    def __deepcopy__(self, _memo: object) -> Self: ...
    def __eq__(self, other: object, /) -> bool: ...
    def __hash__(self) -> int: ...

@final
class Message:
    """What one `send` sent."""

    @property
    def sender(self) -> str:
        """The id of the worker that sent it."""
    @property
    def tag(self) -> str | int | None:
        """The tag that it was sent with."""
    @property
    def body(self) -> Any:
        """The object that was sent. The handles in it are the receiver's own."""

class Last:
    """A worker's calls as subscripts, after which Python looks for no signal."""

    SEND: Last
    RECV: Last
    RECV_MANY: Last
    LOADS: Last
    def __getitem__(self, arguments: tuple[Any, ...], /) -> Any: ...

class Worker:
    def __new__(
        cls,
        address: str | os.PathLike[str] | None,
        name: str | None,
        timeout: float | None,
        replace: bool = False,
        joined: Joined | None = None,
    ) -> Self: ...
    @property
    def id(self) -> str:
        """Names this worker, and never any other."""
    @property
    def name(self) -> str | None: ...
    @property
    def address(self) -> str:
        """Its node's socket."""
    @property
    def alive(self) -> bool:
        """False once it is closed or known to be expelled, and in a forked child."""
    def send(
        self,
        to: _Addressee,
        body: object,
        *,
        tag: str | int | None = None,
        timeout: float | None = None,
    ) -> None:
        """Hands any picklable object, with the handles in it, to the worker with this id or name.

        The sender keeps its own handles, and may drop them or exit at once. Messages from one
        sender arrive once and in order. One can be lost with this host until a second host has it,
        which `flush` confirms. It waits for a slow or silent receiver, for a long body to reach
        another host, or for a name that nobody has, in which case it raises `PeerGone` in the end.
        """
    def recv(
        self,
        *,
        sender: _Addressee | None = None,
        tag: str | int | None = None,
        timeout: float | None = None,
    ) -> Message:
        """The oldest message, or the oldest with this `sender` and `tag`. The rest stay, in order.

        `timeout=0` polls, raising `Timeout` if there is none. With a `sender`, it raises `PeerGone`
        once that worker is gone and nothing of its matches.
        """
    def recv_many(
        self,
        max: int,
        *,
        sender: _Addressee | None = None,
        tag: str | int | None = None,
        timeout: float | None = None,
    ) -> list[Message]:
        """Waits for one message, and returns it with any that are already here, up to `max`."""
    def flush(self, *, timeout: float | None = None) -> None:
        """Returns once all that was sent has reached its receiver's host, or raises `PeerGone`."""
    def fetch_many(
        self, handles: Iterable[Handle], *, writable: bool = False, timeout: float | None = None
    ) -> list[Any]:
        """The values of all these handles, fetched in parallel."""
    def _name_ticket(self, handles: list[Handle]) -> bytes: ...
    def _issue(self, named: bytes) -> None: ...
    def _load_handle(self, ticket: bytes) -> Handle: ...
    def _decline(self, data: _Bytes) -> None: ...
    def cancel(self, data: _Bytes, *, timeout: float | None = None) -> None:
        """Withdraws a ticket that `dumps` made, so that it keeps nothing alive."""
    def publish(self, name: str, obj: object, *, timeout: float | None = None) -> None:
        """Gives a name to an object, whose handles stay alive until it is published again."""
    def lookup(self, name: str, *, timeout: float | None = 0) -> Any:
        """The object under this name, with new handles, or after `timeout`, `NotFound`."""
    def unpublish(self, name: str, *, timeout: float | None = None) -> bool:
        """Removes a name, so that it keeps nothing alive. Returns whether it was published."""
    def published(self, prefix: str = "", *, timeout: float | None = None) -> list[str]:
        """The published names that start with `prefix`, sorted."""
    def save(
        self, directory: str | os.PathLike[str], prefix: str = "", *, timeout: float | None = None
    ) -> list[str]:
        """Writes the published names and their values to a directory that all hosts share."""
    def load(self, directory: str | os.PathLike[str], *, timeout: float | None = None) -> list[str]:
        """Checks every byte of a save, and publishes its names again, all or none."""
    def _shut(self) -> None: ...
    def _leave(self) -> None: ...
    def close(self) -> None:
        """Drops every handle and leaves the cluster. Fetched arrays stay correct."""
    def _put(self, packed: _Packed, timeout: float | None) -> Handle: ...
    def _put_async(self, packed: _Packed, timeout: float | None) -> tuple[Handle, StartedPut]: ...
    def _create(self, nbytes: int, timeout: float | None) -> Draft: ...
    def _dumps_short(self, object: object, to: str) -> bytes: ...
    def _dumps(
        self,
        object: object,
        to: Sequence[_Addressee] | None,
        reusable: bool,
        ttl: float | None,
        timeout: float | None,
    ) -> bytes: ...
    def _identify(self, peer: _Addressee, timeout: float | None) -> str: ...
    def _watch(self, id: str, future: object) -> None: ...
    def _workers(self, timeout: float | None) -> list[tuple[str, str | None, str, int, str]]: ...
    def _stats(self, timeout: float | None) -> str: ...

class AsyncWorker:
    def __new__(cls, worker: Worker) -> Self: ...
    def _send(
        self,
        caller: Caller,
        to: _Addressee,
        body: object,
        tag: str | int | None,
        timeout: float | None,
    ) -> Call[None] | None: ...
    def _is_holder(self, id: str, name: str, timeout: float | None) -> Call[bool]: ...
    def _at_hand(
        self, max: int | None, sender: _Addressee | None, tag: str | int | None
    ) -> Any: ...
    def _recv(
        self,
        max: int | None,
        sender: _Addressee | None,
        tag: str | int | None,
        timeout: float | None,
    ) -> Call[Any]: ...
    def _flush(self, caller: Caller, timeout: float | None) -> Call[None]: ...
    def _put(self, packed: _Packed, timeout: float | None) -> Call[Handle]: ...
    def _start_put(
        self, packed: _Packed, timeout: float | None
    ) -> Call[tuple[Handle, Call[Handle]]]: ...
    def _create(self, nbytes: int, timeout: float | None) -> Call[Draft]: ...
    def _seal(
        self, draft: Draft, meta: bytes, site: str, to: Sequence[_Addressee], timeout: float | None
    ) -> Call[Handle]: ...
    def _fetch_many(
        self, handles: list[Handle], timeout: float | None, writable: bool = False
    ) -> Call[list[Any]]: ...
    def _fetch_slab(
        self,
        handle: Handle,
        start: int,
        run_bytes: int,
        axes: Sequence[tuple[int, int]],
        timeout: float | None,
    ) -> Call[Buffer]: ...
    def _dumps(
        self,
        object: object,
        to: Sequence[_Addressee] | None,
        reusable: bool,
        ttl: float | None,
        timeout: float | None,
    ) -> Call[bytes]: ...
    def _loads(
        self, data: _Bytes, timeout: float | None
    ) -> Call[tuple[Any, Call[None] | None]]: ...
    def _cancel(self, data: _Bytes, timeout: float | None) -> Call[None]: ...
    def _publish(self, name: str, object: object, timeout: float | None) -> Call[None]: ...
    def _lookup(self, name: str, timeout: float | None) -> Call[Any]: ...
    def _unpublish(self, name: str, timeout: float | None) -> Call[bool]: ...
    def _published(self, prefix: str, timeout: float | None) -> Call[list[str]]: ...
    def _save(
        self, directory: str | os.PathLike[str], prefix: str, timeout: float | None
    ) -> Call[list[str]]: ...
    def _load(
        self, directory: str | os.PathLike[str], timeout: float | None
    ) -> Call[list[str]]: ...
    def _watch(self, peer: _Addressee, timeout: float | None) -> Call[str]: ...
    def _workers(
        self, timeout: float | None
    ) -> Call[list[tuple[str, str | None, str, int, str]]]: ...
    def _stats(self, timeout: float | None) -> Call[str]: ...
    def _close(self) -> Call[None]: ...

@final
class Call(Generic[_Result]):
    def resume(self) -> float | None: ...
    @property
    def result(self) -> _Result: ...
    @property
    def sleeps_as(self) -> int | None: ...
    def is_due(self) -> bool: ...
    def close(self) -> None: ...

@final
class Bell:
    def __new__(cls, worker: Worker) -> Bell: ...
    def fileno(self) -> int: ...
    def woken(self) -> list[int]: ...
    def silence(self) -> None: ...
    def ring(self, _reference: object) -> None: ...

@final
class Caller:
    def __new__(cls) -> Self: ...

@final
class StreamWriter:
    @property
    def last_step(self) -> int | None: ...
    def append(self, obj: object, step: int | None, how: _How) -> Any: ...
    def flush(self, how: _How) -> Any: ...
    def close(self, how: _How) -> Any: ...
    def abort(self) -> None: ...

@final
class StreamReader:
    def state(self) -> Any: ...
    def read(self, how: _How) -> Any: ...
    def close(self, how: _How) -> Any: ...
    def abort(self) -> None: ...

@final
class StreamItem:
    @property
    def is_returned(self) -> bool: ...
    def unread(self) -> None: ...
    def facts(self) -> tuple[int, int | None, int, int]: ...
    def body(self, is_async: bool) -> Any: ...
    def done(self, state: tuple[object] | None, how: _How) -> Any: ...
    def give_back(self) -> None: ...
    def is_open(self) -> bool: ...

def open_writer(
    worker: Worker, name: str, terms: tuple[int, bool, list[str], bool, bool], how: _How
) -> Any: ...
def open_reader(worker: Worker, name: str, cursor: str | None, hold: int, how: _How) -> Any: ...
def remove_cursor(worker: Worker, name: str, cursor: str, how: _How) -> Any: ...

@final
class Joined: ...

@final
class Buffer:
    def writable(self) -> Piece: ...
    def __buffer__(self, flags: int, /) -> memoryview: ...

@final
class Piece:
    def __new__(cls, whole: Buffer, start: int, len: int, is_writable: bool) -> Piece: ...
    def writable(self) -> Piece: ...
    def __buffer__(self, flags: int, /) -> memoryview: ...

@final
class StartedPut:
    def outcome(self) -> Handle | BaseException | None: ...
    def watch(self, future: Future[Handle], running: dict[str, Any]) -> None: ...

@final
class Draft:
    def __buffer__(self, flags: int, /) -> memoryview: ...
    def seal(
        self, meta: bytes, site: str, to: Sequence[_Addressee], timeout: float | None
    ) -> Handle: ...

@final
class Tiling:
    def __new__(
        cls,
        shape: tuple[int, ...],
        dtype: tuple[str, int],
        tiles: list[tuple[tuple[int, ...], bytes]],
        fill: bytes | None,
    ) -> Self: ...
    @staticmethod
    def from_text(text: bytes) -> Tiling: ...
    @property
    def text(self) -> bytes: ...
    @property
    def shape(self) -> tuple[int, ...]: ...
    @property
    def dtype(self) -> str: ...
    @property
    def order(self) -> str: ...
    @property
    def fill(self) -> bytes | None: ...
    @property
    def tiles(self) -> list[list[tuple[int, ...]]]: ...
    @property
    def is_packed(self) -> bool: ...
    def with_only(self, tiles: list[int]) -> Tiling: ...
    def tiles_of(self, ranges: list[range]) -> list[int]: ...
    def __len__(self) -> int: ...

@final
class Reading:
    def __new__(cls) -> Self: ...
    def add(
        self, handle: Handle, stored: tuple[int, Any, str], ranges: list[range], into: Any
    ) -> None: ...
    def add_global(
        self, tiling: Tiling, handles: tuple[Handle, ...], ranges: list[range], into: Any
    ) -> None: ...
    def add_step(self, field: StepField, ranges: list[range], into: Any) -> None: ...
    def run(self, worker: Worker | None, timeout: float | None) -> None: ...
    def start(self, worker: Worker, timeout: float | None) -> Call[None]: ...

@final
class Ready(Generic[_Result]):
    @property
    def result(self) -> _Result: ...

@final
class StepField:
    def hold(self) -> list[Handle]: ...

@final
class TeamWriter:
    @property
    def last_step(self) -> int | None: ...
    @overload
    def write(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[False],
        /,
    ) -> Ready[_Result]: ...
    @overload
    def write(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[True],
        /,
    ) -> Call[Ready[_Result]]: ...
    def flush(self, how: _How) -> Any: ...
    def close(self, how: _How) -> Any: ...
    def abort(self) -> None: ...

@final
class Team:
    def __new__(cls, worker: Worker, ids: tuple[str, ...], name: str) -> Self: ...
    @staticmethod
    def join(
        worker: Worker, place: tuple[str, int, int], timeout: float | None, is_async: bool
    ) -> Any: ...
    @property
    def ids(self) -> list[str]: ...
    @property
    def rank_and_size(self) -> tuple[int, int]: ...
    @overload
    def put_global(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[False],
        /,
    ) -> Ready[_Result]: ...
    @overload
    def put_global(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[True],
        /,
    ) -> Call[Ready[_Result]]: ...
    @overload
    def writer(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[False],
        /,
    ) -> Ready[_Result]: ...
    @overload
    def writer(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[True],
        /,
    ) -> Call[Ready[_Result]]: ...
    @overload
    def plan(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[False],
        /,
    ) -> Ready[_Result]: ...
    @overload
    def plan(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[True],
        /,
    ) -> Call[Ready[_Result]]: ...

@final
class Plan:
    @property
    def shapes(self) -> list[list[int]]: ...
    @overload
    def run(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[False],
        /,
    ) -> Ready[_Result]: ...
    @overload
    def run(
        self,
        given: Any,
        finish: Callable[[Any, Any], _Result],
        timeout: float | None,
        is_async: Literal[True],
        /,
    ) -> Call[Ready[_Result]]: ...

@final
class Collector:
    def persistent_id(self, obj: object, /) -> int | None: ...
    def take(self) -> list[Handle]: ...

@final
class Tls:
    def __new__(cls, secret: bytes, accepted: bool) -> Tls: ...
    @property
    def is_handshaking(self) -> bool: ...
    @property
    def was_named(self) -> bool: ...
    def encrypt(self, bytes: bytes) -> bytes: ...
    def decrypt(self, records: bytes) -> bytes: ...

def awake_seconds() -> float: ...
def start_joining(
    address: str | os.PathLike[str] | None, name: str | None, replace: bool, timeout: float | None
) -> Call[Joined]: ...
def expect_end_of_cluster(directory: str) -> None: ...
def secure_all_mail() -> None: ...
def register_hooks(modules: dict[str, str]) -> None: ...
def is_id(text: str) -> bool: ...
def ticket_value(ticket: bytes) -> tuple[str, int, bytes]: ...
def default_address() -> Path: ...
def address_in_environment() -> Path | None: ...
def path_as_typed(path: str | os.PathLike[str]) -> Path: ...
def members(address: str, timeout: float | None) -> str: ...
def status(address: str, timeout: float | None) -> str: ...
def describe_array(dtype: str, shape: Sequence[int], fortran: bool) -> bytes: ...
def has_spare_mapping() -> bool: ...
def retype_dlpack(capsule: object, code: int) -> None: ...
def pack_numeric(value: object) -> tuple[Any, bytes] | None: ...
def describe_pickle() -> bytes: ...
def shared_handles() -> set[int]: ...
def read_description(meta: bytes) -> tuple[tuple[str, list[int], bool] | None, bytes]: ...

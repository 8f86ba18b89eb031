"""Share large in-memory values between processes and hosts by handle.

    with moorings.LocalCluster(hosts=3) as cluster:
        a = moorings.connect(cluster.nodes[0].address, name="a")
        b = moorings.connect(cluster.nodes[1].address, name="b")
        with a.put(array) as handle:
            a.send("b", {"sst": handle})
        sst = b.recv(timeout=10).body["sst"].fetch()

A value is freed once every worker has let go of it, and no sooner.
"""

# Stored pickles name the private modules that lie beside this file, so those never move.
# Stored code also names each public class by its module: see tests/saves/test_stored_names.py.

from ._collectives._plans import BlockPlan, Plan
from ._collectives._steps import TeamWriter, Tile
from ._collectives._teams import Team
from ._core import _hooks  # noqa: F401  The extension needs them before any call.
from ._core._streams import Item, Reader, Writer
from ._global_array import GlobalArray
from ._native import VERSION as __version__
from ._native import Handle, Message
from ._pools import _queues  # noqa: F401  A finalizer may drop a handle, and can import nothing.
from ._worker import Draft, Worker, WorkerInfo, connect, current_worker
from .errors import (
    BadHandle,
    BadIndex,
    BadMessage,
    Error,
    Expelled,
    HandleDropped,
    HandleExpired,
    NotFound,
    NotSaved,
    PeerGone,
    Refused,
    StoreFull,
    Timeout,
    Unavailable,
    Unconfirmed,
    ValueLost,
)

# A job starts a thousand processes that import this package, so it loads only what each needs.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from ._launch._cluster import LocalCluster
    from ._launch._local_node import LocalNode
else:

    def __getattr__(name):
        if name in ("LocalCluster", "LocalNode"):
            from ._launch import _cluster

            return getattr(_cluster, name)
        if name == "aio":
            import importlib

            return importlib.import_module("moorings.aio")
        raise AttributeError(f"module 'moorings' has no attribute {name!r}")

    def __dir__():
        return sorted({*globals(), *__all__})


__all__ = [
    "BadHandle",
    "BadIndex",
    "BadMessage",
    "Draft",
    "Error",
    "Expelled",
    "GlobalArray",
    "Handle",
    "HandleDropped",
    "HandleExpired",
    "Item",
    "LocalCluster",
    "LocalNode",
    "Message",
    "NotFound",
    "NotSaved",
    "PeerGone",
    "Plan",
    "Reader",
    "Refused",
    "StoreFull",
    "Team",
    "TeamWriter",
    "Tile",
    "BlockPlan",
    "Timeout",
    "Unavailable",
    "Unconfirmed",
    "ValueLost",
    "Worker",
    "WorkerInfo",
    "Writer",
    "__version__",
    "connect",
    "current_worker",
]

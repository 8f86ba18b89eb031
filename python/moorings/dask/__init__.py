"""Handles as the arguments and results of tasks in dask.distributed.

    client = distributed.Client()
    moorings.dask.attach(client)
    client.submit(lambda sst: sst.fetch().mean(), worker.put(array))

A handle's value then lives for as long as Dask has any use for it.
"""

from __future__ import annotations

import importlib
from types import ModuleType
from typing import TYPE_CHECKING, Any

import dask
import distributed
from packaging.version import Version

from .. import Refused, Worker, current_worker

if TYPE_CHECKING:
    from ._pickles import LostHandle

__all__ = ["LostHandle", "attach"]

OLDEST_DASK = "2026.11"


def attach(client: distributed.Client) -> Any:
    """Makes handles safe in this client's tasks, on present and future workers.

    Call it in each client process before submitting handles, and await it if the client is
    asynchronous. The scheduler and every worker need a node on their hosts: `$MOORINGS_NODE`, the
    usual socket, or the same path as this process uses.

    It raises `Refused`, and changes nothing, if it does not support the Dask of any of them.
    """
    if not isinstance(client, distributed.Client):
        raise Refused(f"attach needs a distributed.Client, and not a {type(client).__name__}")
    if client.status != "running":
        raise Refused(f"this Dask client is {client.status}; attach needs one that is running")
    return client.sync(_attach, _adapter("_plugins"), client, current_worker())


async def _attach(plugins: ModuleType, client: Any, worker: Worker) -> None:
    _check("the scheduler", await client.run_on_scheduler(_versions))
    for address, versions in (await client.run(_versions, on_error="ignore")).items():
        _check(address, versions)
    await plugins.attach(client, worker)


def _versions() -> dict[str, str]:
    return {"dask": dask.__version__, "distributed": distributed.__version__}


def _check(where: str, versions: dict[str, str]) -> None:
    for name, version in versions.items():
        if Version(version) < Version(OLDEST_DASK):
            raise Refused(
                f"{where} has {name} {version}, and Moorings needs {OLDEST_DASK} or later"
            )


def _adapter(name: str) -> ModuleType:
    """The other modules use Dask's private parts, so they wait until its version is checked."""
    _check("this process", _versions())
    try:
        return importlib.import_module(f"{__name__}.{name}")
    except (ImportError, AttributeError) as error:
        raise Refused(
            f"this Moorings does not support distributed {distributed.__version__} ({error}); "
            f"upgrade Moorings, or install an earlier Dask, from {OLDEST_DASK} on"
        ) from error


def __getattr__(name: str) -> Any:
    if name != "LostHandle":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return _adapter("_pickles").LostHandle

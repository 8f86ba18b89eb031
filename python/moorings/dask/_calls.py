"""The calls that take a handle, and have Dask read it after they have returned.

A plugin is read by each worker that joins. An actor's call is pickled later, on the event loop.
"""

from __future__ import annotations

import asyncio
import functools
import pickle
from contextvars import copy_context
from typing import Any

from distributed import Actor, Client
from distributed.protocol.pickle import dumps

from ._pickles import Anchor, Call, accepted, handles_in, with_keepers
from ._shuffles import anchors_of, handles_among
from ._tickets import NANNY_PLUGIN, WORKER_PLUGIN, hold

REMOTE_METHOD = "Actor.__getattr__.<locals>.func"

_plain_attribute: Any = Actor.__getattr__
_plain_rpc: Any = Actor._worker_rpc
_plain_register = {
    WORKER_PLUGIN: Client._register_worker_plugin,
    NANNY_PLUGIN: Client._register_nanny_plugin,
}


def install() -> None:
    Actor.__getattr__ = attribute  # type: ignore[method-assign]
    Actor._worker_rpc = property(ActorsWorker)  # type: ignore[method-assign, assignment]
    for kind, plain in _plain_register.items():
        setattr(Client, plain.__name__, functools.partialmethod(register, plain, kind))


async def register(self: Any, plain: Any, kind: str, plugin: Any, name: str, **rest: Any) -> Any:
    if not anchors_of(handles_among(plugin)):  # This raises for a handle that can't be held.
        return await plain(self, plugin, name, **rest)
    # Another pickle of it might have other handles.
    data, keepers = with_keepers(lambda: dumps(plugin))
    try:
        async with hold(self.scheduler, kind, name, list({it.ticket for it in keepers})):
            return await plain(self, Call(pickle.loads, data), name, **rest)
    finally:
        keepers.clear()  # A traceback may keep this frame.


def attribute(self: Any, key: str) -> Any:
    method = _plain_attribute(self, key)
    if getattr(getattr(method, "__code__", None), "co_qualname", None) != REMOTE_METHOD:
        return method

    @functools.wraps(method)
    def call(*arguments: Any, **keywords: Any) -> Any:
        # Dask's callback gets a copy of the context.
        context, handles = copy_context(), handles_in((arguments, keywords))
        context.run(accepted.set, {id(it): (it, Anchor.of(it)) for it in handles})
        return context.run(method, *arguments, **keywords)

    return call


class ActorsWorker:
    """The way to it, as an actor's proxy sees that."""

    def __init__(self, actor: Any) -> None:
        self.plain = _plain_rpc.fget(actor)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.plain, name)

    async def actor_execute(self, **request: Any) -> Any:
        if not (anchors := accepted.get()) or not (task := asyncio.current_task()):
            return await self.plain.actor_execute(**request)
        task.add_done_callback(lambda _: anchors.clear())  # A connection may keep the context.
        try:
            return await self.plain.actor_execute(**request)
        except OSError:
            raise
        except Exception as error:  # Dask would leave its future unanswered.
            reason = error.__cause__ or error
            return {"status": "error", "exception": reason.with_traceback(None)}

"""The futures of `watch`. All for one peer share one native watch, so a forgotten one can go."""

from __future__ import annotations

import contextlib
import weakref
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from typing import Any


class Watch(Future[str]):
    def __init__(self, watchers: Watchers) -> None:
        super().__init__()
        self._watchers = watchers
        super().add_done_callback(_on_done)

    def add_done_callback(self, fn: Callable[[Future[str]], object]) -> None:
        self._watchers.with_callbacks.add(self)
        super().add_done_callback(fn)
        if self.done():
            self._watchers.with_callbacks.discard(self)


def _on_done(watch: Any) -> None:
    watch._watchers.with_callbacks.discard(watch)
    if watch.cancelled():
        watch.set_running_or_notify_cancel()


class Watchers:
    """The native watch keeps this alive, and settles it as it would a future."""

    def __init__(self, key: tuple[str, str]) -> None:
        self.key = key
        self.futures: set[weakref.ref[Watch]] = set()
        self.with_callbacks: set[Watch] = set()
        self.outcome: str | BaseException | None = None

    def set_result(self, outcome: str | BaseException) -> None:
        self.outcome = outcome
        _unsettled.pop(self.key, None)
        for reference in list(self.futures):
            if watch := reference():
                self.tell(watch)

    set_exception = set_result

    def tell(self, watch: Watch) -> None:
        with contextlib.suppress(InvalidStateError):
            if isinstance(self.outcome, str):
                watch.set_result(self.outcome)
            elif self.outcome is not None:
                watch.set_exception(self.outcome)


# By the ids of the watcher and the watched.
_unsettled: weakref.WeakValueDictionary[tuple[str, str], Watchers] = weakref.WeakValueDictionary()


def watch(worker: Any, peer: str) -> Watch:
    if not (watchers := _unsettled.get(key := (worker.id, peer))):
        worker._watch(peer, watchers := Watchers(key))
        _unsettled[key] = watchers
    future = Watch(watchers)
    watchers.futures.add(weakref.ref(future, watchers.futures.discard))
    watchers.tell(future)
    return future

"""The future of a blocking worker's put. It stands apart, as `concurrent` is slow to import."""

from concurrent.futures import Future
from typing import Any

from .._fused import Sendable
from .._native import Handle, StartedPut

_STATE = frozenset(vars(Future()))


class PutFuture(Sendable, Future[Handle]):
    """Most are only sent. So it gets its state, and a thread to settle it, at the first look."""

    _started: StartedPut

    def __init__(self) -> None:
        pass

    def __getattr__(self, name: str) -> Any:
        if name not in _STATE:
            return object.__getattribute__(self, name)
        model: Future[Handle] = Future()
        model.set_running_or_notify_cancel()
        outcome = self._started.outcome()
        if outcome is None:
            self._started.watch(self, vars(model))
            return getattr(self, name)
        if isinstance(outcome, Handle):
            self._saved = outcome
            self._pledge = None
            model.set_result(outcome)
        else:
            self._let_go_of_contents()
            model.set_exception(outcome)
        for attribute in vars(model).items():
            vars(self).setdefault(*attribute)
        return getattr(self, name)

    def set_result(self, result: Handle) -> None:
        self._saved = result
        self._pledge = None
        super().set_result(result)

    def set_exception(self, exception: BaseException | None) -> None:
        self._let_go_of_contents()
        super().set_exception(exception)

    def _stand_in(self) -> Handle:
        pledge = self._pledge
        return self._saved if pledge is None else pledge

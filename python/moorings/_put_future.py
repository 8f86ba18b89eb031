"""The future of a blocking worker's put. It stands apart, as `concurrent` is slow to import."""

from concurrent.futures import Future

from ._fused import Sendable
from ._native import Handle


class PutFuture(Sendable, Future[Handle]):
    def set_result(self, result: Handle) -> None:
        self._saved = result
        self._pledge = None
        super().set_result(result)

    def _stand_in(self) -> Handle:
        pledge = self._pledge
        return self._saved if pledge is None else pledge

"""Whom the faults that are aimed at the log's leader hit. That is known only as each begins."""

import multiprocessing

from .record import Fault

UNKNOWN = -1


class Aims:
    """Made before the proxies are forked, and shared with them."""

    def __init__(self, faults: list[Fault]):
        self._places = {id(fault): place for place, fault in enumerate(faults)}
        self._hosts = multiprocessing.RawArray("i", [UNKNOWN] * len(faults))

    def aim(self, fault: Fault, host: int) -> None:
        self._hosts[self._places[id(fault)]] = host

    def host_of(self, fault: Fault) -> int | None:
        host = self._hosts[self._places[id(fault)]]
        return None if host == UNKNOWN else host

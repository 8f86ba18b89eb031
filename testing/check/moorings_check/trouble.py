"""A fault as one host suffers it."""

from dataclasses import dataclass

from .record import Fault

SAFE_CUT_S = 25.0  # silence outlasts a cut by the time that it takes to connect again
SETTLE_S = 5.0  # after a fault ends, calls may begin to fail for this long


@dataclass(eq=False)
class Trouble:
    """One host being dead, paused, cut off from some or all of the others, or garbled."""

    fault: Fault
    host: int
    start: float
    end: float
    silent_until: float  # its return or its expulsion
    may_expel: bool
    must_expel: bool

    @property
    def fatal(self) -> bool:
        return self.fault.kind in ("kill-node", "stop-node")

    @property
    def partial(self) -> bool:
        """A cut from only some hosts. To the rest, this one is well."""
        return self.fault.others is not None and not self.fault.arbiter

    def active(self, began: float, ended: float) -> bool:
        return self.start <= ended and began <= self.end + SETTLE_S

    def silent(self, began: float, ended: float) -> bool:
        return self.start <= ended and began <= self.silent_until + SETTLE_S

    def may_have_expelled(self, at: float) -> bool:
        return self.may_expel and at >= self.start + SAFE_CUT_S * (not self.fatal)

    def is_expelled(self, at: float) -> bool:
        """For certain, and not about to return."""
        return self.must_expel and self.silent_until <= at < self.fault.end - self.fault.slack_s - 1

    def hides_from(self, reader: int) -> bool:
        return self.fault.kind != "cut" or self.fault.separates(self.host, reader)

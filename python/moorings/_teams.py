"""Code in an older save names these classes by this path."""

from ._collectives._plans import AsyncPlan, Plan
from ._collectives._teams import AsyncTeam, Team

__all__ = ["AsyncPlan", "AsyncTeam", "Plan", "Team"]

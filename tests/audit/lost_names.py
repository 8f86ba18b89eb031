"""When a call about published names may raise `ValueLost`."""

from math import inf

from .history import REPAIRED


def explains(history, call):
    """All the keepers of something that it needs died, too close together for a repair."""
    if call.op == "publish":
        return has_lost_value(history, call, call.end)  # As for a fetch, damage counts too.
    deaths = [f for f in history.faults if f.kind == "dead" and (f.known or inf) < call.end]
    for first in deaths:
        together = [fault for fault in deaths if 0 <= fault.start - first.start < REPAIRED]
        if sum(len(fault.hosts) for fault in together) < history.run.copies:
            continue
        if any(may_take(history, together, name, call.end) for name in call.names or [call.name]):
            return True
    return False


def has_lost_value(history, publish, by):
    return any(history.may_be_lost(value, by) for value in history.nest(publish["values"]))


def may_take(history, deaths, name, by):
    """By the last calm listing before those deaths, and by what was published after that."""
    dead = {host for fault in deaths for host in fault.hosts}
    first, last = deaths[0].start, deaths[-1].start
    earlier = [fault for fault in history.faults if fault.hosts and fault.start < first]
    listings = [each for each in history.of["ls"] if each.end < first]
    if not listings or history.near(listings[-1].start - 3, first, earlier):
        return True  # Another fault may have moved it anywhere.
    listing = listings[-1]
    if any(set(listing.keepers[value]) <= dead for value in listing.named.get(name, ())):
        return True
    for write in history.writes[name]:
        if write.op == "unpublish" or write.start > by or write.end < listing.start:
            continue
        # A load places values on any host. A publish keeps its object on its own.
        is_exposed = write.op == "load" or history.host(write.worker) in dead
        if is_exposed and write.start < last:
            return True
        if write.op == "publish" and has_lost_value(history, write, by):
            return True
    return False

"""Promise 3, by the listings: a value that someone could still fetch later was there meanwhile."""

from collections import Counter
from collections.abc import Iterator

from .causes import Causes
from .history import History, Value, is_small


def held_until(history: History, causes: Causes) -> dict[Value, float]:
    """When a worker that had not been expelled last began to fetch each value."""
    never_carried = (value for value in history.by_id.values() if not is_small(value.key))
    until = {value: history.last_read[value.key] for value in never_carried}
    for worker, _, _, call, key, began, ended, _, _ in history.failures:
        value = history.values.get(key) if call == "fetch" else None
        if worker and value in until and not causes.may_be_expelled(worker, ended):
            until[value] = max(began, until[value])
    # A load after a ticket's end may find a value that its owner had freed and its backup had not.
    for ticket in history.tickets.values():
        if ticket.loaded_again or ticket.kind in ("reusable", "expiring", "cancelled"):
            for value in filter(None, map(history.values.get, history.nest(ticket.key))):
                until.pop(value, None)
    return until


def missing_from_listings(
    history: History, causes: Causes, counts: Counter[str]
) -> Iterator[tuple[float, str]]:
    """One keeper that answers is enough to list a value."""
    until = held_until(history, causes)
    unsaved = sorted(until, key=lambda value: value.saved, reverse=True)
    held: set[Value] = set()
    for began, ended, asker, by_keepers in history.listings:
        while unsaved and unsaved[-1].saved < began:
            held.add(unsaved.pop())
        held = {value for value in held if until[value] > began}
        if not causes.keepers.is_believed(asker, began, ended):
            continue
        counts["held values listed"] += len(held)
        ids = {id for ids in by_keepers.values() for id in ids}
        for value in [value for value in held if value.id not in ids and until[value] > ended]:
            group = causes.keepers.of_value(value.key, began, ended)
            is_out = any(a <= ended and began <= b for a, b in group.out_of_reach(asker))
            if not is_out and not group.may_be_lost():
                held.remove(value)
                text = f"{value.id} ({value.key}), which was fetched {until[value] - ended:.1f} s"
                yield ended, f"not listed: host {asker} did not show {text} later"

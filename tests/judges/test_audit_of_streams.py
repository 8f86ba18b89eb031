"""The audit's rules for a team's writer and for dropping, on a small made-up record."""

import itertools

import pytest

from audit.record import Event
from audit.streams import FIELDS, LIVE, RANKS, teams
from audit.streams.judge import of_dropping


def sound_record():
    """By name. A team writes eight steps, and a lone writer resumes after its fourth."""
    events, clock = {}, itertools.count()

    def add(name, op, stream=FIELDS, **facts):
        start = next(clock)
        events[name] = Event(op=op, stream=stream, start=start, end=start + 0.5, **facts)

    team = {"team": 9, "resumed": -1}
    add("opening", "open_writer", **team)
    for step in range(8):
        for rank in range(RANKS):
            add(f"write {step} {rank}", "write", step=step, rank=rank, **team)
        add(f"flush {step}", "team_flush", step=step, **team)
        for op in "read", "look", "done":
            add(f"{op} {step}", op, cursor="sum", number=step, step=step, key=f"9/{step}")
    add("next opening", "open_writer", team=10, resumed=7)
    for step in range(4):
        add(f"append {step}", "append", LIVE, step=step, number=step)
    add("resume", "open_writer", LIVE, last_step=3)
    add("skip", "append", LIVE, step=3, number=None)
    add("plot", "read", LIVE, step=3, number=3)
    add("late read", "read", LIVE, cursor="sum", step=1, number=1, missed=1)
    return events


def objections(events):
    return [*teams.objections(events.values()), *of_dropping(events.values())]


def test_the_sound_record_keeps_every_promise():
    assert not objections(sound_record())


@pytest.mark.parametrize(
    ("changes", "objection"),
    [
        ({"write 3 2": {"start": 99}}, "1: it appeared before"),
        ({f"write {step} 2": {"op": "nothing"} for step in (5, 6, 7)}, "1: a rank stopped"),
        ({"look 3": {"key": "8/3"}}, "2: steps [3] were confirmed"),
        ({"done 2": {"start": 99}}, "3: the stream was full"),
        ({"read 3": {"step": 2}}, "6: a step is missing"),
        ({"look 3": {"number": 4}}, "6: a step is missing"),
        ({"next opening": {"resumed": 6}}, "6: its `last_step`"),
        ({"write 7 0": {"error": "PeerGone"}}, "0: a team's writer ended"),
        ({"skip": {"step": 4}}, "6: it was skipped"),
        ({"resume": {"last_step": 2}}, "6: that is not the last step"),
        ({"resume": {"last_step": 4}}, "6: that is not the last step"),
        ({"plot": {"step": 2}}, "2: a plot did not get"),
        ({"late read": {"step": 3}}, "2: an item was dropped"),
    ],
)
def test_a_falsified_record_breaks_a_promise(changes, objection):
    events = sound_record()
    for name, facts in changes.items():
        events[name].update(facts)
    assert any(it.startswith(objection) for it in objections(events))

"""The judge of `moorings check`, on short records that are written by hand."""

import json

import pytest

from moorings.check.history import History
from moorings.check.judge import Judge
from moorings.check.record import Fault

KEY = "0-128-00000000002a"
TAG = 0x2A


@pytest.fixture
def violations(tmp_path):
    """Worker `wN` is on host N of five, and does what its events say."""

    def violations(events, faults=()):
        for host in range(5):
            opening = [
                [0, "process", "clock", host, host],
                [0, "host", 5, 1 << 30, 500],
                [0, "join", f"w{host}"],
            ]
            lines = (json.dumps(event) + "\n" for event in opening + events.get(host, []))
            (tmp_path / f"{host}.jsonl").write_text("".join(lines))
        verdict = Judge(History([tmp_path], list(faults))).judge()
        return [text.split(":")[0] for found in verdict.violations.values() for _, text in found]

    return violations


def put(at):
    return [[at, "make", KEY, []], [at, "saved", KEY, "v1", at]]


def failed_flush(at, error="PeerGone", **counts):
    return [at, "fail", "flush", list(counts.items()), at, error, ""]


def killed(slot, at=10):
    return Fault("kill-worker", at, at, [slot], slot=slot)


@pytest.mark.parametrize(
    ("flushes", "unexplained"),
    [
        ([{"w1": 5, "w3": 1}], 0),
        ([{"w3": 1}], 1),
        ([{"w1": 5, "w3": 1}, {"w1": 5, "w3": 2}], 1),
        ([{"w1": 5}, {"w1": 6}], 0),
        ([{"w1": 5, "w2": 5}] * 2, 0),
        ([{"w1": 5, "w2": 5}] * 3, 1),
        ([{"w1": 5, "w2": 5}, {"w1": 5}], 0),
    ],
)
def test_a_receiver_that_has_gone_explains_one_failed_flush(violations, flushes, unexplained):
    events = put(1) + [failed_flush(20 + n, **counts) for n, counts in enumerate(flushes)]
    assert violations({0: events}, [killed(1), killed(2)]) == ["flush PeerGone"] * unexplained


def test_a_name_whose_worker_has_gone_explains_no_wait_of_a_flush(violations):
    events = [*put(1), [60, "fail", "flush", [[1, 7]], 50, "Timeout", ""]]
    assert violations({0: events}, [killed(1)]) == ["flush Timeout"]


@pytest.mark.parametrize(
    ("error", "at", "explained"),
    [("ValueLost", 45, True), ("ValueLost", 58, False), ("HandleExpired", 45, False)],
)
def test_an_open_ticket_outlasts_the_absence_of_both_hosts(violations, error, at, explained):
    made = [*put(1), [1, "ticket", "t", KEY, "open", None, None], [1, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": "open", "turn": "first"}
    events = {0: made, 2: [[at, "fail", "loads", subject, at, error, ""]]}
    cuts = [Fault("cut", 10, end, [host], registry=True) for host, end in [(0, 50), (1, 70)]]
    assert violations(events, cuts) == [f"loads {error}"] * (not explained)


@pytest.mark.parametrize(
    ("ends", "killed_at", "listed_at", "expected"),
    [
        (2, None, 80, []),
        (2, None, 83, ["still listed"]),
        (3, None, 80, ["doubled"]),
        (2, 60, 83, ["still listed"]),
        (1, 60, 107, []),
        (1, 60, 109, ["still listed"]),
        (1, 200, 83, ["still listed"]),
    ],
)
def test_a_crowds_value_waits_only_for_a_handle_that_was_lost(
    violations, ends, killed_at, listed_at, expected
):
    events = {
        0: [*put(1), [1, "crowd", KEY, 2], [1, "drop", KEY]],
        1: [
            [67, "ended", [TAG] * ends, 0, ends],
            [listed_at, "listed", listed_at, {"": ["v1"]}, {}],
        ],
        2: [[killed_at, "read", KEY, killed_at, None]] if killed_at else [],
    }
    assert violations(events, [killed(2, killed_at)] if killed_at else []) == expected


@pytest.mark.parametrize(
    ("error", "listed_at", "late"),
    [("Timeout", 45, False), ("Timeout", 47, True), ("HandleExpired", 45, True)],
)
def test_a_paused_loader_holds_a_value_only_if_it_may_have_been_given_it(
    violations, error, listed_at, late
):
    made = [*put(1), [1, "ticket", "t", KEY, "expiring", None, 2], [1, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": "expiring", "turn": "first"}
    events = {
        0: [*made, [1, "drop", KEY]],
        1: [[listed_at, "listed", listed_at, {"": ["v1"]}, {}]],
        2: [[31, "fail", "loads", subject, 2, error, ""]],
    }
    pause = Fault("pause-worker", 2, 31, [2], slot=2)
    assert violations(events, [pause]) == ["still listed"] * late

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


@pytest.mark.parametrize(
    ("error", "host", "killed_at", "listed_at", "late"),
    [
        ("Expelled", 2, 2.05, 49, False),
        ("Expelled", 2, 2.05, 51, True),
        ("Expelled", 2, 1.95, 20, True),
        ("Expelled", 3, 2.05, 20, True),
        ("HandleExpired", 2, 2.05, 20, True),
    ],
)
def test_a_loader_whose_node_dies_holds_a_value_only_if_its_load_was_under_way(
    violations, error, host, killed_at, listed_at, late
):
    made = [*put(1), [1, "ticket", "t", KEY, "expiring", None, 2], [1, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": "expiring", "turn": "first"}
    events = {
        0: [*made, [1, "drop", KEY]],
        1: [listed(at, {"n0 n1": ["v1"]}) for at in (1.5, listed_at)],
        2: [[2.1, "fail", "loads", subject, 2, error, ""]],
    }
    found = violations(events, [Fault("kill-node", killed_at, 60, [host])])
    assert found.count("still listed") == late


INNER = "0-128-00000000002b"


def listed(at, by_keepers):
    return [at, "listed", at, by_keepers, {f"n{host}": f"w{host}" for host in range(5)}]


def ticket_waits(kind="open", inner_keepers=None, keepers="n0 n1", began=40, read=False):
    """Put on host 0, whose backups are 1 and 2, for host 3. The load is on host 4."""
    to = ["w3"] if kind == "addressed" else None
    inner = [INNER] if inner_keepers else []
    made = [[30, "make", INNER, []], [30, "make", KEY, inner], put(30)[1]]
    made += [[30, "saved", key, "v2", 30] for key in inner]
    made += [[30, "read", KEY, 30, None]] * read
    made += [[30, "ticket", "t", KEY, kind, to, None], [30, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": kind, "turn": "first"}
    others = {"n0 n1": ["a"], "n0 n2": ["b"], "n1 n2": ["c"], "n2 n0": ["d"]}
    listings = [listed(5, others), listed(31, {keepers: ["v1"]})]
    listings += [listed(31, {inner_keepers: ["v2"]})] if inner_keepers else []
    failure = [began + 10, "fail", "loads", subject, began, "Timeout", ""]
    return {0: made, 1: listings, 4: [failure]}


@pytest.mark.parametrize(
    ("ticket", "excusing"),
    [
        ({}, {0, 1}),
        ({"keepers": ""}, {0, 1, 2}),
        ({"read": True}, {0, 1, 2}),
        ({"kind": "addressed", "read": True}, {0, 1, 3}),
        ({"kind": "addressed", "inner_keepers": "n0 n1"}, {0, 1, 3}),
        ({"kind": "reusable", "inner_keepers": "n0 n1"}, {0, 1}),
        ({"kind": "reusable", "inner_keepers": "n0 n2"}, {0, 1, 2}),
        ({"inner_keepers": "n0 n1"}, {0, 1}),
        ({"inner_keepers": "n0 n2"}, {0, 1, 2}),
    ],
)
def test_a_ticket_may_wait_only_for_a_host_that_it_needs(violations, ticket, excusing):
    for host in range(4):
        found = violations(ticket_waits(**ticket), [Fault("cut", 39, 51, [host])])
        assert found == ["loads Timeout"] * (host not in excusing)


@pytest.mark.parametrize(
    ("start", "end", "late"), [(44, 46, False), (30, 44, True), (46, 60, True)]
)
def test_a_silence_must_cover_the_wait_that_it_explains(violations, start, end, late):
    assert violations(ticket_waits(), [Fault("cut", start, end, [1])]) == ["loads Timeout"] * late


@pytest.mark.parametrize(
    ("cut", "start", "end", "explained"),
    [
        ((1, 2), 59, 71, True),
        ((2, 1), 59, 71, True),
        ((1, 2), 50, 64, False),
        ((1, 2), 66, 80, False),
        ((1, 3), 59, 71, False),
        ((2, 3), 59, 71, False),
        ((0, 1), 59, 71, False),
    ],
)
def test_after_a_failover_only_a_cut_between_the_new_keepers_explains_a_wait(
    violations, cut, start, end, explained
):
    """The value has been freed, so only another of its group shows who they are."""
    events = ticket_waits(began=60)
    events[0][2][3] = "v1.1"
    events[1] = [
        listed(31, {"n0 n1": ["v1.1"]}),
        listed(50, {"n1 n2": ["v1.2"], "n1 n3": ["v2.1"]}),
    ]
    faults = [Fault("kill-node", 35, 41, [0]), Fault("cut", start, end, [cut[0]], [cut[1]])]
    assert violations(events, faults) == ["loads Timeout"] * (not explained)


@pytest.mark.parametrize(("took_s", "late"), [(16, False), (18, True)])
def test_a_wait_with_no_timeout_ends_with_its_cause(violations, took_s, late):
    events = ticket_waits("pickled")
    events[4] = [[40 + took_s, "slow", "loads", took_s, None, events[4][0][3]]]
    assert violations(events, [Fault("cut", 39, 52, [1])]) == ["loads Timeout"] * late


@pytest.mark.parametrize(
    ("keepers", "second", "at", "explained"),
    [("n0 n1", 1, 66, True), ("n0 n1", 1, 60, False), ("", 2, 66, True), ("", 3, 66, False)],
)
def test_a_value_is_lost_only_once_both_its_hosts_can_have_been_expelled(
    violations, keepers, second, at, explained
):
    events = ticket_waits(keepers=keepers)
    events[4] = [[at, "fail", "fetch", KEY, at, "ValueLost", ""]]
    cuts = [Fault("cut", 40, 80, [0, second], registry=True)]
    assert violations(events, cuts) == ["fetch ValueLost"] * (not explained)


@pytest.mark.parametrize(("ended", "explained"), [(77.9, False), (80.5, True)])
def test_new_keepers_count_against_a_loss_once_their_listing_has_ended(
    violations, ended, explained
):
    events = ticket_waits()
    events[1].append([ended, *listed(77, {"n2 n3": ["v1"]})[1:]])
    events[4] = [[78, "fail", "fetch", KEY, 78, "ValueLost", ""]]
    cuts = [Fault("cut", 40, 80, [0, 1], registry=True)]
    assert violations(events, cuts) == ["fetch ValueLost"] * (not explained)


@pytest.mark.parametrize("kind", ["kill-node", "absent", "drain"])
@pytest.mark.parametrize(("at", "explained"), [(24, True), (40, False)])
def test_a_listed_fault_with_no_end_is_over_once_a_worker_connects(violations, kind, at, explained):
    events = {1: [[20, "join", "new"], [at, "fail", "put", None, at, "NotSaved", ""]], 0: put(1)}
    faults = [Fault(kind, 10, hosts=[1], slack_s=2)]
    if kind == "drain":
        faults.append(Fault("stop-node", 15, hosts=[1], slack_s=2))
    assert violations(events, faults) == ["put NotSaved"] * (not explained)


@pytest.mark.parametrize(
    ("fault", "late"),
    [
        (Fault("pause-host", 30.5, 59.5, [1]), False),
        (Fault("pause-host", 30.5, 59.5, [2]), True),
        (Fault("pause-host", 29.5, 58.5, [2]), True),
        (Fault("pause-host", 30.5, 59.5, [3]), True),
        (Fault("cut", 30.5, 60, [2]), True),
        (Fault("cut", 29.5, 60, [2], one_way="out"), True),
        (Fault("kill-node", 30.5, 60, [2]), True),
        (Fault("cut-registry", 30.5, 50, [2]), True),
    ],
)
def test_contents_may_not_wait_for_a_backup_that_their_containers_put_went_round(
    violations, fault, late
):
    made = [[29, "make", INNER, []], [29, "saved", INNER, "v2", 29], [30, "make", KEY, [INNER]]]
    made += [[30.6, "saved", KEY, "v1", 30], [30.6, "drop", INNER], [30.6, "drop", KEY]]
    listings = [listed(5, {"n0 n1": ["a"], "n0 n2": ["b"]}), listed(31, {"n0 n1": ["v1", "v2"]})]
    events = {0: made, 1: [*listings, listed(60, {"n0 n1": ["v2"]})]}
    assert violations(events, [fault]) == ["still listed"] * late


@pytest.mark.parametrize("ending", [["loaded", "t", "first"], ["cancelled", "t"]], ids=str)
@pytest.mark.parametrize(
    ("host", "at", "back"), [(4, 44, False), (4, 46, True), (4, 90, True), (0, 46, False)]
)
def test_no_number_of_losses_lets_a_ticket_that_has_ended_hold_its_value(
    violations, ending, host, at, back
):
    """But a host that is cut off lists what it last knew."""
    events = {0: ticket_waits()[0], 3: [[45, *ending]], 4: []}
    events[host].append([at + 1.5, "open", at, ["v1"]])
    cuts = [Fault("cut", 10 + 20 * n, 80 + 20 * n, [n], registry=True) for n in range(3)]
    assert violations(events, cuts) == ["ticket back"] * back

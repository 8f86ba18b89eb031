"""The judge of `moorings check`, on short records that are written by hand."""

import json

import pytest

from moorings_check.history import History
from moorings_check.judge import Judge
from moorings_check.record import Fault

KEY = "0-128-00000000002a"
TAG = 0x2A


@pytest.fixture
def violations(tmp_path):
    """Worker `wN` is on host N of five, and does what its events say."""

    def violations(events, faults=(), copies=2):
        for host in range(5):
            opening = [
                [0, "process", "clock", host, host],
                [0, "host", 5, 1 << 30, 500, copies],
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


@pytest.mark.parametrize(
    ("ending", "errors", "is_drained", "expected"),
    [
        ("NotSaved", ["NotSaved"], True, []),
        (None, ["NotSaved"], True, []),
        (None, ["NotSaved"], False, ["put NotSaved"]),
        ("saved", ["NotSaved"], True, ["void though saved"]),
        ("NotSaved", ["StoreFull"], True, ["not its put's error"]),
        ("NotSaved", ["NotSaved", "nothing"], True, ["not its put's error"]),
        (None, ["Expelled"], True, ["not its put's error"]),
    ],
)
def test_a_void_handle_needs_a_put_that_failed_alike_and_with_a_cause(
    violations, ending, errors, is_drained, expected
):
    made = put(10)[: 2 if ending == "saved" else 1]
    made += [[11, "fail", "put", KEY, 10, ending, ""]] * (ending == "NotSaved")
    events = {0: made, 1: [[12, "void", "w0", KEY, errors]]}
    assert violations(events, [Fault("drain", 5, 20, [0])] * is_drained) == expected


@pytest.mark.parametrize(("host", "expected"), [(0, []), (2, ["void though saved"])])
def test_a_saved_puts_handle_is_void_only_if_its_senders_host_was_lost(violations, host, expected):
    events = {0: put(10)[:2], 1: [[50, "void", "w0", KEY, ["NotSaved"]]]}
    assert violations(events, [Fault("kill-node", 11, 60, [host])]) == expected


@pytest.mark.parametrize(("flushed", "expected"), [(False, []), (True, ["void though saved"])])
def test_a_flushed_put_is_not_void_though_its_senders_host_was_lost(violations, flushed, expected):
    sent = [[10, "send", "w1", 1, KEY], [10, "sent", {"w1": 1}, flushed]]
    got = [[50, "got", "w0", 1, 10], [50, "void", "w0", KEY, ["NotSaved"]]]
    events = {0: put(10)[:2] + sent, 1: got}
    assert violations(events, [Fault("kill-node", 11, 60, [0])]) == expected


@pytest.mark.parametrize(("backup", "is_explained"), [(1, True), (2, False)])
def test_a_listed_name_may_be_lost_only_with_its_own_backup(violations, backup, is_explained):
    published = [*put(1), [2, "changing", "e", "name", [KEY]], [2, "change_made", "e"]]
    workers = {f"n{host}": f"w{host}" for host in range(5)}
    listed = [5, "listed", 5, {f"n0 n{backup}": ["v2.1"], "n0 n3": ["v1"]}, workers, {}]
    lost = [30, "fail", "lookup", {"name": "name"}, 30, "ValueLost", ""]
    events = {0: published, 4: [listed, [5, "objects", {"v1": "v2.1"}], lost]}
    found = violations(events, [Fault("kill-node", 10, 20, [0, 1])])
    assert found == ["lookup ValueLost"] * (not is_explained)


@pytest.mark.parametrize(
    ("error", "paused", "is_explained"),
    [("Timeout", 1, True), ("Timeout", 2, False), ("Refused", 1, False)],
)
def test_a_close_may_fail_only_while_a_receiver_is_silent(violations, error, paused, is_explained):
    events = [*put(1), [25, "fail", "close", [["w1", 7]], 20, error, ""]]
    found = violations({0: events}, [Fault("pause-host", 19, 27, [paused])])
    assert found == [f"close {error}"] * (not is_explained)


def test_a_name_whose_worker_has_gone_explains_no_wait_of_a_flush(violations):
    events = [*put(1), [60, "fail", "flush", [[1, 7]], 50, "Timeout", ""]]
    assert violations({0: events}, [killed(1)]) == ["flush Timeout"]


@pytest.mark.parametrize(
    ("error", "at", "explained"),
    [
        ("Unavailable", 45, True),
        ("Unavailable", 58, False),
        ("ValueLost", 45, False),
        ("HandleExpired", 45, False),
    ],
)
def test_an_open_ticket_outlasts_the_absence_of_both_hosts(violations, error, at, explained):
    made = [*put(1), [1, "ticket", "t", KEY, "open", None, None], [1, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": "open", "turn": "first"}
    events = {0: made, 2: [[at, "fail", "loads", subject, at, error, ""]]}
    cuts = [Fault("cut", 10, end, [host], arbiter=True) for host, end in [(0, 50), (1, 70)]]
    assert violations(events, cuts) == [f"loads {error}"] * (not explained)


@pytest.mark.parametrize(
    ("ttl", "at", "message", "explained"),
    [
        (6, 22, "the table is in doubt", True),
        (60, 22, "the table is in doubt", False),
        (6, 19, "the table is in doubt", False),
        (6, 29, "the table is in doubt", False),
        (6, 22, "no keeper answers", False),
    ],
)
def test_doubt_explains_only_the_load_of_an_ended_ticket_during_a_recovery(
    violations, ttl, at, message, explained
):
    made = [*put(1), [1, "ticket", "t", KEY, "expiring", None, ttl], [1, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": "expiring", "turn": "first"}
    events = {0: made, 2: [[at, "fail", "loads", subject, at, "Unavailable", message]]}
    outage = Fault("pause-arbiter", 10, 23, recovered_at=20)
    assert violations(events, [outage]) == ["loads Unavailable"] * (not explained)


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


@pytest.mark.parametrize(
    ("host", "cut_at", "listed_at", "late"),
    [(2, 2.2, 50, False), (2, 2.2, 51, True), (2, 1.9, 30, True), (3, 2.2, 30, True)],
)
def test_a_loader_that_is_cut_off_holds_a_value_only_if_its_load_was_under_way(
    violations, host, cut_at, listed_at, late
):
    made = [*put(1), [1, "ticket", "t", KEY, "expiring", None, 2], [1, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": "expiring", "turn": "first"}
    events = {
        0: [*made, [1, "drop", KEY]],
        1: [listed(at, {"n0 n1": ["v1"]}) for at in (1.5, listed_at)],
        2: [[12, "fail", "loads", subject, 2, "Timeout", ""]],
    }
    found = violations(events, [cut_off(host, cut_at, 60)])
    assert found.count("still listed") == late


INNER = "0-128-00000000002b"


def listed(at, by_keepers):
    return [at, "listed", at, by_keepers, {f"n{host}": f"w{host}" for host in range(5)}]


def another(id, words=1, at=1):
    key = f"0-{words}-{id:0>12}"
    return [[at, "make", key, []], [at, "saved", key, id, at]]


def ticket_waits(
    kind="open", inner_keepers=None, keepers="n0 n1", began=40, read=False, call="loads"
):
    """Put on host 0, whose backups are 1 and 2, for host 3. The call is on host 4."""
    to = ["w3"] if kind == "addressed" else None
    inner = [INNER] if inner_keepers else []
    made = [[30, "make", INNER, []], [30, "make", KEY, inner], put(30)[1]]
    made += [[30, "saved", key, "v2", 30] for key in inner]
    made += [[30, "read", KEY, 30, None]] * read
    made += [[30, "ticket", "t", KEY, kind, to, None], [30, "issued", "t", True]]
    subject = {"id": "t", "key": KEY, "kind": kind}
    subject |= {"turn": "first"} if call == "loads" else {"to": to}
    others = {"n0 n1": ["a"], "n0 n2": ["b"], "n1 n2": ["c"], "n2 n0": ["d"]}
    made += [event for (id,) in others.values() for event in another(id)]
    listings = [listed(5, others), listed(31, {keepers: ["v1"]})]
    listings += [listed(31, {inner_keepers: ["v2"]})] if inner_keepers else []
    failure = [began + 10, "fail", call, subject, began, "Timeout", ""]
    return {0: made, 1: listings, 4: [failure]}


def slow_load(took_s, timeout=10, **ticket):
    """One that begins at 40 s and ends well."""
    events = ticket_waits(**ticket)
    events[4] = [[40 + took_s, "slow", "loads", took_s, timeout, events[4][0][3]]]
    return events


def failed_fetch(error, at, took_s=0, **value):
    events = ticket_waits(**value)
    events[4] = [[at, "fail", "fetch", KEY, at - took_s, error, ""]]
    return events


def cut_off(host, start, end):
    return Fault("cut", start, end, [host], arbiter=True)


def death(host, at, back=100):
    return Fault("kill-node", at, back, [host])


NO_REPAIR = Fault("cut-arbiter", 35, 58)


@pytest.mark.parametrize(
    ("ticket", "excusing"),
    [
        ({}, {0, 1}),
        ({"read": True}, {0, 1}),
        ({"kind": "addressed", "read": True}, {0, 1}),
        ({"kind": "addressed", "read": True, "call": "dumps"}, {0, 1, 3}),
        ({"kind": "addressed", "inner_keepers": "n0 n1", "call": "dumps"}, {0, 1, 3}),
        ({"kind": "addressed", "inner_keepers": "n0 n2", "call": "dumps"}, {0, 1, 3}),
        ({"kind": "addressed", "inner_keepers": "n0 n2"}, {0, 1}),
        ({"kind": "reusable", "inner_keepers": "n0 n2", "call": "dumps"}, {0, 1}),
        ({"kind": "reusable", "inner_keepers": "n0 n1"}, {0, 1}),
        ({"kind": "reusable", "inner_keepers": "n0 n2"}, {0, 1, 2}),
        ({"inner_keepers": "n0 n1"}, {0, 1}),
        ({"inner_keepers": "n0 n2"}, {0, 1, 2}),
    ],
)
def test_even_with_no_repair_a_ticket_may_wait_only_for_a_host_that_it_needs(
    violations, ticket, excusing
):
    for host in range(4):
        found = violations(ticket_waits(**ticket), [Fault("cut", 39, 51, [host]), NO_REPAIR])
        assert found == [f"{ticket.get('call', 'loads')} Timeout"] * (host not in excusing)


@pytest.mark.parametrize(
    ("start", "end", "late"), [(44, 46, False), (30, 44, True), (46, 60, True)]
)
def test_a_silence_must_cover_the_wait_that_it_explains(violations, start, end, late):
    faults = [Fault("cut", start, end, [1]), NO_REPAIR]
    assert violations(ticket_waits(), faults) == ["loads Timeout"] * late


@pytest.mark.parametrize("keepers", ["n0 n1", ""], ids=["listed", "never listed"])
@pytest.mark.parametrize(
    "fault",
    [
        death(0, 40.5),
        death(1, 40.5),
        cut_off(1, 40.5, 80),
        Fault("pause-host", 40.5, 69, [0]),
        Fault("cut", 40.5, 90, [0], [1]),
    ],
)
def test_a_ticket_waits_for_a_silent_keeper_only_until_its_repair_is_due(
    violations, fault, keepers
):
    assert violations(slow_load(5.4, keepers=keepers), [fault]) == []
    assert violations(slow_load(5.6, keepers=keepers), [fault]) == ["loads Timeout"]
    assert violations(ticket_waits(keepers=keepers), [fault]) == ["loads Timeout"]


@pytest.mark.parametrize(
    ("obstacles", "explained"),
    [
        ([NO_REPAIR], True),
        ([Fault("cut-arbiter", 20, 32)], False),
        ([Fault("pause-arbiter", 35, 58)], True),
        ([Fault("cut-arbiter", 35, 58, [0, 1, 2, 3])], False),
        ([Fault("cut-arbiter", 35, 58, [0, 2, 3, 4])], True),
        ([cut_off(2, 20, 60), cut_off(3, 20, 60)], True),
        ([cut_off(2, 20, 60)], False),
        ([cut_off(2, 43.5, 60)], True),
        ([cut_off(2, 46, 60)], False),
        ([cut_off(0, 44, 60)], True),
        ([cut_off(0, 46, 60)], False),
        ([Fault("cut", 20, 60, [0], [2])], False),
        ([Fault("delay", 38, 60, [0])], False),
    ],
)
def test_a_ticket_waits_longer_only_while_no_repair_is_possible(violations, obstacles, explained):
    found = violations(ticket_waits(), [death(1, 40), *obstacles])
    assert found == ["loads Timeout"] * (not explained)


@pytest.mark.parametrize(
    ("count", "words", "delayed", "took_s"), [(1, 5 << 20, 3, 7), (40, 1, 0, 7), (40, 1, 3, 5)]
)
def test_a_repair_has_the_time_to_copy_its_group(violations, count, words, delayed, took_s):
    """That is 40 MB, or many small values where round trips are long."""
    for extra_s, expected in [(0, []), (0.2, ["loads Timeout"])]:
        events = slow_load(took_s + extra_s)
        events[0] += [event for n in range(count) for event in another(f"v1.{n}", words, 35)]
        assert violations(events, [death(1, 40), Fault("delay", 38, 60, [delayed])]) == expected


def test_a_delay_excuses_no_more_time_than_it_lasted(violations):
    for took_s, expected in [(6, []), (6.2, ["loads Timeout"])]:
        events = slow_load(took_s)
        events[0] += [event for n in range(400) for event in another(f"v1.{n}", 1, 35)]
        assert violations(events, [death(1, 40), Fault("delay", 42, 43, [0])]) == expected


@pytest.mark.parametrize(
    ("cut", "start", "end", "explained"),
    [
        ((1, 4), 59, 71, True),
        ((4, 1), 59, 71, True),
        ((1, 4), 50, 64, False),
        ((1, 4), 66, 80, False),
        ((2, 4), 59, 71, False),
        ((1, 2), 59, 71, False),
        ((1, 3), 59, 71, False),
        ((2, 3), 59, 71, False),
        ((0, 1), 59, 71, False),
        ((0, 4), 59, 71, False),
    ],
)
def test_after_a_failover_only_a_cut_between_the_caller_and_the_new_owner_explains_a_timeout(
    violations, cut, start, end, explained
):
    """The value has been freed, so only another of its group shows who that is."""
    events = ticket_waits(began=60)
    events[0][2][3] = "v1.1"
    events[0] += another("v1.2") + another("v2.1")
    events[1] = [listed(31, {"n0 n1": ["v1.1"]})]
    events[3] = [listed(50, {"n1 n2": ["v1.2"], "n1 n3": ["v2.1"]})]
    faults = [death(0, 35, 41), Fault("cut", start, end, [cut[0]], [cut[1]])]
    assert violations(events, faults) == ["loads Timeout"] * (not explained)


@pytest.mark.parametrize(("took_s", "late"), [(16, False), (18, True)])
def test_a_wait_with_no_timeout_ends_with_its_cause(violations, took_s, late):
    events = slow_load(took_s, None, kind="pickled")
    assert violations(events, [Fault("cut", 39, 52, [0], [4])]) == ["loads Timeout"] * late


@pytest.mark.parametrize(
    ("faults", "explained"),
    [
        ([death(0, 40), death(1, 40)], True),
        ([death(1, 40), death(0, 44.9)], True),
        ([death(0, 40), death(1, 50)], False),
        ([death(0, 40), death(1, 50), NO_REPAIR], True),
        ([death(0, 40), cut_off(1, 41, 60), death(1, 62)], True),
        ([death(0, 40), cut_off(1, 41, 50), death(1, 62)], False),
        ([death(0, 40), death(2, 40)], False),
        ([death(0, 40), death(1, 50), death(2, 52)], True),
        ([death(0, 10, 16), death(1, 10, 16)], False),
        ([death(0, 40), cut_off(1, 40, 100)], False),
        ([cut_off(0, 40, 100), cut_off(1, 40, 100)], False),
        ([Fault("drain", 35, 60, [0]), Fault("stop-node", 40, 60, [0]), death(1, 40)], False),
    ],
)
def test_a_value_is_lost_only_if_its_keepers_die_too_close_together_for_a_repair(
    violations, faults, explained
):
    found = violations(failed_fetch("ValueLost", 80), faults)
    assert ("fetch ValueLost" in found) != explained


@pytest.mark.parametrize("deaths", [1, 2, 3])
@pytest.mark.parametrize("copies", [1, 2, 3])
def test_it_takes_as_many_deaths_as_there_are_copies(violations, copies, deaths):
    events = failed_fetch("ValueLost", 80, keepers=" ".join(["n0", "n1", "n2"][:copies]))
    found = violations(events, [death(host, 40) for host in range(deaths)], copies)
    assert found == ["fetch ValueLost"] * (deaths < copies)


@pytest.mark.parametrize(("ended", "explained"), [(47.9, False), (50.5, True)])
def test_new_keepers_count_against_a_loss_once_their_listing_has_ended(
    violations, ended, explained
):
    events = failed_fetch("ValueLost", 48)
    events[3] = [[ended, *listed(47, {"n2 n3": ["v1"]})[1:]]]
    found = violations(events, [death(0, 40), death(1, 44)])
    assert found == ["fetch ValueLost"] * (not explained)


@pytest.mark.parametrize(
    ("error", "at", "faults", "explained"),
    [
        ("Unavailable", 75, [cut_off(0, 40, 80), cut_off(1, 40, 90)], True),
        ("Unavailable", 86, [cut_off(0, 40, 80), cut_off(1, 40, 90)], False),
        ("Unavailable", 75, [cut_off(0, 40, 80), cut_off(2, 40, 90)], False),
        ("Unavailable", 75, [cut_off(0, 40, 80), cut_off(1, 50, 90)], False),
        ("Unavailable", 75, [death(0, 40, 46), cut_off(1, 42, 90)], True),
        ("Unavailable", 75, [death(0, 40, 46), death(1, 40, 80)], True),
        ("Unavailable", 75, [death(0, 40, 46), death(1, 40, 46)], False),
        ("Timeout", 60, [cut_off(0, 40, 90), cut_off(1, 40, 90)], True),
        ("Timeout", 85, [cut_off(0, 40, 90), cut_off(1, 40, 90)], False),
        ("Timeout", 60, [Fault("cut", 40, 90, [4], [0, 1])], True),
        ("Expelled", 80, [Fault("cut", 40, 90, [4], [0])], False),
        ("Expelled", 80, [Fault("cut", 40, 90, [4])], True),
        ("Expelled", 80, [Fault("cut", 56, 90, [4])], False),
        ("Expelled", 80, [Fault("cut", 40, 64, [4])], False),
        ("Expelled", 80, [Fault("cut", 40, 90, [2, 3, 4])], False),
        ("Timeout", 60, [Fault("cut-direct", 40, 90, [4], [0, 1])], False),
        ("Timeout", 60, [Fault("cut-direct", 40, 90, [4], [0, 1, 2]), death(3, 20)], True),
        ("Expelled", 80, [cut_off(4, 40, 90)], True),
    ],
)
def test_a_value_is_unavailable_only_while_all_its_keepers_are_out_of_reach(
    violations, error, at, faults, explained
):
    events = failed_fetch(error, at, took_s=10 * (error == "Timeout"))
    assert violations(events, faults) == [f"fetch {error}"] * (not explained)


@pytest.mark.parametrize("error", ["Unavailable", "ValueLost"])
def test_a_ticket_is_not_refused_for_one_silent_keeper(violations, error):
    events = ticket_waits()
    events[4] = [[41, "fail", "loads", events[4][0][3], 41, error, ""]]
    assert violations(events, [death(1, 40)]) == [f"loads {error}"]


@pytest.mark.parametrize(("error", "explained"), [("Unavailable", True), ("ValueLost", False)])
def test_a_load_waits_for_the_whole_nest_but_outlives_a_loss_inside_it(
    violations, error, explained
):
    events = ticket_waits(inner_keepers="n2 n3")
    events[4] = [[75, "fail", "loads", events[4][0][3], 75, error, ""]]
    found = violations(events, [death(2, 40), death(3, 40)])
    assert found == [f"loads {error}"] * (not explained)


@pytest.mark.parametrize(
    ("read_at", "faults", "missing"),
    [
        (60, [], True),
        (40, [], False),
        (60, [death(0, 49)], True),
        (60, [death(0, 49), death(1, 49)], False),
        (60, [cut_off(0, 45, 55), cut_off(1, 45, 55)], False),
        (60, [cut_off(3, 45, 55)], False),
    ],
)
def test_a_value_that_is_held_is_listed_while_any_keeper_answers(
    violations, read_at, faults, missing
):
    made = another("v1", 9000, 30)
    events = {
        0: made,
        3: [listed(31, {"n0 n1": ["v1"]}), listed(50, {})],
        4: [[read_at, "read", made[0][2], read_at, None]],
    }
    assert violations(events, faults) == ["not listed"] * missing


def test_a_handle_to_a_small_value_that_was_called_lost_never_fetches(violations):
    key = "0-1000-00000000002c"
    events = {
        0: [[30, "make", key, []], [30, "saved", key, "v1", 30]],
        4: [[50, "fail", "fetch", key, 50, "ValueLost", ""], [54, "found", key]],
    }
    assert violations(events, [death(0, 40), death(1, 40)]) == ["fetched after ValueLost"]


def test_a_value_that_was_called_lost_is_never_fetched(violations):
    key = "0-9000-00000000002c"
    events = {
        0: [[30, "make", key, []], [30, "saved", key, "v1", 30]],
        4: [[50, "fail", "fetch", key, 50, "ValueLost", ""], [54, "read", key, 54, None]],
    }
    assert violations(events, [death(0, 40), death(1, 40)]) == ["fetched after ValueLost"]


@pytest.mark.parametrize(
    ("second", "listed_at", "late"), [(1, 104, False), (1, 106, True), (2, 104, True)]
)
def test_a_value_with_no_keeper_left_is_freed_once_one_is_back(violations, second, listed_at, late):
    events = {
        0: [*put(30), [35, "drop", KEY]],
        3: [listed(31, {"n0 n1": ["v1"]}), listed(listed_at, {"": ["v1"]})],
    }
    found = violations(events, [cut_off(0, 34, 90), cut_off(second, 34, 90)])
    assert found == ["still listed"] * late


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
        (Fault("cut-arbiter", 30.5, 50, [2]), True),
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
    at += 5 * (back and ending[0] == "loaded")  # its cancel has that long to arrive
    events[host].append([at + 1.5, "open", at, ["v1"]])
    cuts = [Fault("cut", 10 + 20 * n, 80 + 20 * n, [n], arbiter=True) for n in range(3)]
    assert violations(events, cuts) == ["ticket back"] * back


@pytest.mark.parametrize(
    ("faults", "at", "is_excused"),
    [
        ([], 150, False),
        ([death(3, 46, 60)], 150, True),
        ([death(3, 51, 60)], 150, False),
        ([death(2, 46, 60)], 150, False),
        ([cut_off(1, 44, 55), death(3, 56, 60)], 150, True),
        ([cut_off(3, 46, 60)], 150, False),
        ([cut_off(3, 46, 90)], 100, True),
        ([cut_off(3, 46, 90)], 150, False),
        ([cut_off(3, 51, 95)], 100, False),
        ([cut_off(3, 46, 90), death(3, 91, 95)], 150, True),
    ],
)
def test_a_load_leaves_its_ticket_only_if_its_host_is_lost_before_its_cancel_arrives(
    violations, faults, at, is_excused
):
    events = {
        0: [*ticket_waits()[0], [31, "drop", KEY]],
        3: [[45, "loaded", "t", "first"]],
        4: [listed(at, {"n0 n1": ["v1"]}), [at, "open", at, ["v1"]]],
    }
    assert violations(events, faults) == ([] if is_excused else ["still listed", "ticket back"])


@pytest.mark.parametrize(
    ("faults", "at", "is_excused"),
    [
        ([], 46, True),
        ([], 51, False),
        ([cut_off(1, 44, 55)], 56, True),
        ([cut_off(1, 44, 55)], 75, False),
    ],
)
def test_a_loaded_ticket_may_be_listed_until_its_cancel_can_have_arrived(
    violations, faults, at, is_excused
):
    events = {
        0: ticket_waits()[0],
        3: [[45, "loaded", "t", "first"]],
        4: [[at, "open", at, ["v1"]]],
    }
    assert violations(events, faults) == ([] if is_excused else ["ticket back"])


@pytest.mark.parametrize(
    ("call", "used_bytes", "fault", "is_explained"),
    [
        ("put", 1 << 30, Fault("disk-full", 10, 25, [0]), True),
        ("put", 1 << 20, Fault("disk-full", 10, 25, [0]), False),
        ("put", 1 << 30, Fault("disk-full", 10, 25, [1]), False),
        ("put", 1 << 30, Fault("disk-slow", 1, 16, [0]), False),
        ("fetch", 1 << 30, Fault("disk-slow", 10, 25, [0]), False),
    ],
)
def test_only_a_put_may_wait_for_a_disk_and_only_while_its_memory_is_full_too(
    violations, call, used_bytes, fault, is_explained
):
    events = [*put(1), [20, "memory", used_bytes], [26, "slow", call, 12, None, KEY]]
    assert (f"{call} Timeout" not in violations({0: events}, [fault])) == is_explained


@pytest.mark.parametrize(
    ("overtaker_sent", "faults", "late"),
    [
        (47.9, [], False),
        (48.1, [], True),
        (50, [Fault("delay", 44, 46, [0])], False),
        (50, [Fault("delay", 44, 46, [2])], True),
        (50, [Fault("busy-worker", 44, 50, [0], slot=0)], False),
        (50, [death(2, 44), death(3, 44)], True),
        (50, [death(2, 44), death(3, 44), Fault("cut-direct", 40, 60, [1], [4])], False),
    ],
)
def test_a_message_goes_round_a_cut_in_three_seconds_if_there_is_a_third(
    violations, overtaker_sent, faults, late
):
    """Its receiver is slow to look, so only the message ahead of it shows when it came."""
    got = [[55, "got", "w1", 1, overtaker_sent], [55, "got", "w0", 1, 45]]
    found = violations({0: put(1), 1: got}, [Fault("cut-direct", 40, 60, [0], [1]), *faults])
    assert found == ["no detour"] * late


@pytest.mark.parametrize(("empty_at", "late"), [(47.9, False), (48.1, True)])
def test_a_lone_message_is_late_if_its_mailbox_was_empty_after_three_seconds(
    violations, empty_at, late
):
    events = {0: put(1), 1: [[55, "got", "w0", 1, 45, empty_at]]}
    assert violations(events, [Fault("cut-direct", 40, 60, [0], [1])]) == ["no detour"] * late


@pytest.mark.parametrize(("put_at", "late"), [(72, False), (74, True)])
def test_a_host_that_reaches_only_the_arbiter_must_be_expelled(violations, put_at, late):
    events = {0: [*put(put_at), [80, "fail", "recv", None, 80, "Expelled", ""]]}
    assert violations(events, [Fault("cut", 40, 90, [0])]) == ["not expelled"] * late


@pytest.mark.parametrize("in_turn", [False, True])
def test_a_rolling_restart_explains_no_loss(violations, in_turn):
    deaths = [Fault("kill-node", at, at + 0.5, [at - 40], in_turn=in_turn) for at in (40, 41)]
    assert violations(failed_fetch("ValueLost", 60), deaths) == ["fetch ValueLost"] * in_turn


@pytest.mark.parametrize(("racks", "unexplained"), [([0, 1, 2, 0, 1], 0), ([0, 0, 1, 1, 2], 1)])
def test_the_deaths_of_one_rack_explain_no_loss(violations, racks, unexplained):
    events = failed_fetch("ValueLost", 60) | {3: [[0, "racks", racks]]}
    deaths = [death(0, 40, 50), death(1, 40, 50)]
    assert violations(events, deaths) == ["fetch ValueLost"] * unexplained


@pytest.mark.parametrize(("back_at", "late"), [(42.9, False), (43.1, True), (None, True)])
def test_every_host_must_have_names_within_3_s_of_the_leaders_death(violations, back_at, late):
    events = {host: [[41, "probed", 40.1]] for host in (0, 1, 2)}
    events[0] += put(1)
    events[3] = [[back_at, "probed", 40.1]] if back_at else []
    assert violations(events, [Fault("kill-node", 40, 50, [4], at_leader=True)]) == ["late"] * late


@pytest.mark.parametrize(("after_s", "untimely"), [(29.9, True), (32, False), (37.1, True)])
def test_others_must_expel_a_paused_host_after_30_to_37_s(violations, after_s, untimely):
    events = {0: [*put(1), [2, "probed", 2], [10 + after_s, "saw-gone", 4]]}
    assert violations(events, [Fault("pause-host", 10, 52, [4])]) == ["untimely"] * untimely


@pytest.mark.parametrize(("seconds", "is_fatal"), [(29.9, False), (30.2, True)])
def test_a_host_that_was_paused_for_30_s_may_not_go_on(violations, seconds, is_fatal):
    events = {0: put(1), 4: [[45, "read", KEY, 45, None]]}
    pause = Fault("pause-host", 10, 10 + seconds, [4])
    assert violations(events, [pause]) == ["not expelled"] * is_fatal

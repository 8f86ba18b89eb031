"""The judge of published names, on short records that are written by hand."""

import pytest

from judges.test_check_judge import violations as violations
from moorings_check.record import Fault


@pytest.fixture
def judge(request):
    return request.getfixturevalue("violations")


def publish(number, began, ended, error=None):
    """Edition `eN` of the name `x`. It holds the value `vN.1`, which its publisher drops."""
    key, id = f"0-128-{number:012x}", f"e{number}"
    subject = {"name": "x", "id": id}
    end = ["fail", "publish", subject, began, error, ""] if error else ["change_made", id]
    return [
        [began, "make", key, []],
        [began, "saved", key, f"v{number}.1", began],
        [began, "changing", id, "x", [key]],
        [ended, *end],
        [ended, "drop", key],
    ]


def unpublish(began, ended):
    return [[began, "changing", "u", "x", []], [ended, "change_made", "u"]]


def lookup(began, ended, id):
    return [ended, "looked_up", "x", began, id]


@pytest.mark.parametrize(
    ("reads", "expected"),
    [
        ([(0.5, 1.5, None), (3, 4, "e1"), (7, 8, "e2")], []),
        ([(5.1, 5.2, "e1"), (5.3, 5.4, "e2")], []),
        ([(5.1, 5.2, "e2"), (5.3, 5.4, "e1")], ["stale"]),
        ([(7, 8, "e1")], ["stale"]),
        ([(3, 4, "e2")], ["wrong answer"]),
        ([(3, 4, None)], ["wrong answer"]),
        ([(3, 4, "nobody's")], ["wrong answer"]),
        ([(8.5, 9.5, None), (11, 12, None)], []),
        ([(11, 12, "e2")], ["stale"]),
    ],
)
def test_a_lookup_must_find_the_latest_edition_or_one_under_way(judge, reads, expected):
    writes = [*publish(1, 1, 2), *publish(2, 5, 6), *unpublish(9, 10)]
    assert set(judge({0: writes, 1: [lookup(*read) for read in reads]})) == set(expected)


@pytest.mark.parametrize(("at", "is_there"), [(0.5, False), (3, True), (11, False)])
def test_a_list_of_names_is_judged_too(judge, at, is_there):
    writes = [*publish(1, 1, 2), *unpublish(9, 10)]
    for said in (True, False):
        found = judge({0: writes, 1: [[at, "names", at, {"x": said}]]})
        assert found == ["wrong answer"] * (said != is_there)


@pytest.mark.parametrize(("error", "may_be_read"), [("Timeout", True), ("NotSaved", False)])
def test_only_a_publish_whose_outcome_is_unknown_may_be_read(judge, error, may_be_read):
    events = {0: publish(1, 1, 11, error), 1: [lookup(12, 13, "e1")]}
    cut = Fault("cut", 0.5, 12, [0])
    assert judge(events, [cut]) == ["wrong answer"] * (not may_be_read)


@pytest.mark.parametrize(("listed_at", "is_late"), [(40, False), (65, False), (68, True)])
def test_an_edition_is_held_until_it_is_replaced_and_then_freed(judge, listed_at, is_late):
    listing = [[listed_at, "listed", listed_at, {"": ["v1.1"]}, {}]]
    listing += [[listed_at, "kept_names", listed_at, ["x"]]]
    found = judge({0: [*publish(1, 1, 2), *unpublish(50, 51)], 1: listing})
    assert sorted(found) == ["name still kept", "still listed"] * is_late


@pytest.mark.parametrize(
    ("error", "faults", "is_explained"),
    [
        ("Unavailable", [], False),
        ("Unavailable", [Fault("cut-arbiter", 15, 40)], True),
        ("Unavailable", [Fault("kill-node", 15, 60, [0])], False),
        ("ValueLost", [Fault("kill-node", 15, 16, [0])], False),
        ("ValueLost", [Fault("kill-node", 15, 16, [host]) for host in (0, 3)], True),
        ("HandleExpired", [Fault("kill-node", 15, 16, [host]) for host in (0, 3)], False),
    ],
)
def test_a_failed_lookup_needs_a_cause(judge, error, faults, is_explained):
    failure = [36, "fail", "lookup", {"name": "x"}, 25, error, ""]
    found = judge({0: publish(1, 1, 2), 1: [failure]}, faults)
    assert found == [f"lookup {error}"] * (not is_explained)

"""The audit's judge of fused sends, global arrays, plans and saves, on a small made-up record."""

import itertools

import pytest

from audit.archive import names_of
from audit.judge import Judge
from audit.record import Event

NAMES = names_of(0)
NEAR, FAR = "n0.1", "n1.1"


def sound_record():
    """By name. Each call takes half a second, and the save lasts through three publishes."""
    events, clock = {}, itertools.count()

    def add(key, op=None, worker=NEAR, **facts):
        start = next(clock)
        events[key] = Event(op=op or key, start=start, end=start + 0.5, worker=worker, **facts)

    def put(key, value, **facts):
        add(key, "put", value=value, digest=value, size=8, nbytes=8, inner=[], aim=[], **facts)

    add("run", hosts=4, copies=2)
    for host, worker in enumerate([NEAR, FAR]):
        add(worker, "connect", worker, host=host, slot=host)
    put("fused put", "v", pledge=9)
    add("send", to=FAR, number=0, values=[], pledge=9)
    add("recv", worker=FAR, sender=NEAR, number=0, got=["v"], choice={})
    add("fetch", worker=FAR, value="v", digest="v")
    add("read", values=["v"], wanted="part", digest="part")
    add("transpose", turn=1, team=[NEAR, FAR], wanted="columns", digest="columns")
    for number in range(7):
        put(f"put {number}", f"v{number}")
    for number in range(7):
        if number == 3:
            add("save", names=NAMES, round="r")
        facts = {"name": NAMES[number % 3], "version": f"r {number}", "values": [f"v{number}"]}
        add(f"publish {number}", "publish", **facts)
    events["save"].update(end=events["publish 5"].end)
    add("next save", "save", names=NAMES, round="s", error="Cancelled")
    add("load", names=NAMES, listed=NAMES, load="l")
    for number in (3, 1, 2):
        facts = {"name": NAMES[number % 3], "version": f"r {number}", "digests": [f"v{number}"]}
        add(f"inspect {number % 3}", "inspect", load="l", **facts)
    return events


def objections(events):
    return set(Judge(list(events.values())).broken) - {"the run ends"}


def test_the_sound_record_keeps_every_promise():
    assert not objections(sound_record())


def test_a_handle_may_raise_the_error_of_its_put():
    events = sound_record()
    events["fused put"].update(value=None, error="NotSaved")
    events["fetch"].update(digest=None, error="NotSaved")
    events["drain"] = Event(op="fault", kind="drain", hosts=[0], start=0, end=4)
    assert not objections(events)
    events["fetch"].update(error="StoreFull")
    assert objections(events) == {"errors have causes"}


@pytest.mark.parametrize(
    ("step", "named", "is_sound"),
    [(2, 0, True), (3, 0, True), (1, 0, False), (4, 0, False), (2, 1, False)],
)
def test_a_run_may_be_refused_only_for_the_failed_put_that_it_names(step, named, is_sound):
    events = sound_record()
    events["transpose"].update(turn=0, step=2, error="StoreFull", digest=None)
    refusal = {"worker": FAR, "step": step, "error": "Refused", "why": f"rank {named} reports: "}
    events["refusal"] = Event(**events["transpose"] | refusal)
    events["full"] = Event(op="fault", kind="disk-full", hosts=[0], start=0, end=10)
    assert objections(events) == (set() if is_sound else {"errors have causes"})


@pytest.mark.parametrize(("turn", "is_sound"), [(0, True), (2, False), (None, False)])
def test_a_plan_may_wait_only_for_its_team_and_their_earlier_teams(turn, is_sound):
    events = sound_record()
    events["transpose"].update(error="Timeout", digest=None)
    events["third"] = Event(op="connect", worker="n2.1", host=2, slot=2, start=0, end=0)
    events["pause"] = Event(op="fault", kind="frozen", hosts=[2], start=6, end=9)
    if turn is not None:
        other = {"worker": FAR, "team": [FAR, "n2.1"], "turn": turn}
        events["other team"] = Event(**events["transpose"] | other)
    assert objections(events) == (set() if is_sound else {"errors have causes"})


def test_one_silent_host_is_no_reason_to_wait_for_what_was_loaded():
    events = sound_record()
    events["inspect 1"].update(error="Timeout", version=None, digests=None)
    events["third"] = Event(op="connect", worker="n2.1", host=2, slot=2, start=0, end=0)
    events["pause"] = Event(op="fault", kind="frozen", hosts=[2], start=20, end=40)
    assert objections(events) == {"errors have causes"}


@pytest.mark.parametrize(("keepers", "is_sound"), [([2, 3], True), ([2, 1], False)])
def test_a_name_may_be_lost_only_with_its_own_keepers(keepers, is_sound):
    events = sound_record()
    kept = {"keepers": {"object": keepers}, "named": {NAMES[0]: ["object"]}, "short": []}
    events["ls"] = Event(op="ls", start=50, end=50, **kept)
    events["deaths"] = Event(op="fault", kind="dead", hosts=[2, 3], start=51, end=55, known=55)
    events["lost"] = Event(**events["next save"] | {"start": 60, "end": 60, "error": "ValueLost"})
    assert ("saved values survive" in objections(events)) != is_sound


def version(number):
    return {"version": f"r {number}", "digests": [f"v{number}"]}


@pytest.mark.parametrize(
    ("changes", "promise"),
    [
        ({"fused put": {"value": None, "error": "NotSaved"}}, "a failed put fails its handle"),
        ({"fetch": {"digest": None, "error": "NotSaved"}}, "errors have causes"),
        ({"fetch": {"digest": "other"}}, "exact bytes"),
        ({"recv": {"got": ["v0"]}}, "exact bytes"),
        ({"recv": {"op": "nothing", "got": None}}, "messages arrive"),
        ({"read": {"digest": "other"}}, "exact elements"),
        ({"read": {"error": "ValueLost"}}, "saved values survive"),
        ({"read": {"error": "Timeout"}}, "errors have causes"),
        ({"transpose": {"digest": "other"}}, "exact elements"),
        ({"transpose": {"error": "PeerGone"}}, "errors have causes"),
        ({"transpose": {"error": "Timeout"}}, "errors have causes"),
        ({"transpose": {"error": "Refused"}}, "errors have causes"),
        ({"next save": {"error": "Timeout"}}, "errors have causes"),
        ({"next save": {"error": "ValueLost"}}, "saved values survive"),
        ({"next save": {"error": None}}, "a finished save is kept"),
        ({"save": {"error": "NotSaved"}}, "a finished save is kept"),
        ({"load": {"error": "NotFound"}}, "a finished save is kept"),
        ({"load": {"error": "Refused"}}, "errors have causes"),
        ({"load": {"listed": NAMES[:2]}}, "a save is of one moment"),
        ({"inspect 2": version(5)}, "a save is of one moment"),
        ({"inspect 0": version(6)}, "a save is of one moment"),
        ({"inspect 1": {"error": "NotFound"}}, "errors have causes"),
        ({"inspect 1": {"digests": ["other"]}}, "a load gives the bytes that were saved"),
    ],
)
def test_a_falsified_record_breaks_a_promise(changes, promise):
    events = sound_record()
    for key, facts in changes.items():
        events[key].update(facts)
    assert promise in objections(events)

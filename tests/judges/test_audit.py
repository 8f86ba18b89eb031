"""The audit's short runs, and that its judge objects to records that are doctored or made up."""

import itertools
import os
import subprocess
import sys

import pytest

from audit import record
from audit.archive import names_of
from audit.history import VOID_GROUP, History
from audit.judge import Judge
from audit.record import Event
from support import MB, ROOT, leave_out
from support.network import add_host, isolated
from support.toolchain import need

AUDIT = [sys.executable, "-m", "audit"]
ENVIRONMENT = os.environ | {"PYTHONPATH": str(ROOT / "tests")}


def first(events, op, **facts):
    return next(e for e in events if e.op == op and e.ok and facts.items() <= e.items())


def last(events, op):
    return first(reversed(events), op)


def wrong_bytes(events):
    first(events, "fetch").update(digest="uint8(1,) 0")


def failing(op, error):
    """The last call of its kind is made when no fault is near, by a worker that lives on."""
    return lambda events: last(events, op).update(error=error)


def failed_close(events):
    events.append(record.Event(**last(events, "fetch") | {"op": "close", "error": "Timeout"}))


def expired_at_its_only_load(events):
    uses = [event.ticket for event in events if event.op in ("loads", "cancel")]
    plain = {e.ticket for e in events if e.op == "dumps" and e.kind == "open" and not e.ttl}
    ticket = next(
        ticket for ticket in reversed(uses) if ticket in plain and uses.count(ticket) == 1
    )
    (use,) = (e for e in events if e.ticket == ticket and e.op in ("loads", "cancel"))
    use.update(op="loads", error="HandleExpired")
    return use


def expired_after_a_load_whose_node_died(events):
    use, death = expired_at_its_only_load(events), first(events, "fault", kind="dead")
    loader = first(events, "connect", host=death.hosts[0]).worker
    facts = {"worker": loader, "error": "Expelled", "start": death.start, "end": death.start + 1}
    events.append(record.Event(**use | facts | {"got": None}))


def lost_message(events):
    events.remove(last(events, "recv"))


def repeated_message(events):
    events.append(last(events, "recv"))


def revival(events):
    next(e for e in reversed(events) if e.op == "fetch" and e.error == "Expelled").pop("error")


def found_again(events):
    large = {event.value for event in events if event.nbytes and event.nbytes > MB}
    fetch = last([event for event in events if event.value in large], "fetch")
    earlier = {"error": "ValueLost", "start": fetch.start - 2, "end": fetch.start - 1}
    events.append(record.Event(**fetch | earlier))


def early_free(events):
    for listing in (event for event in events if event.op == "ls"):
        listing.update(keepers={})


def leak(events):
    """Any one value might be a killed worker's, whose deadline is after the run's end."""
    last(events, "ls").keepers.update(first(events[len(events) // 4 :], "ls").keepers)


def kept_pages(events):
    last(events, "memory").update(used={"0": 17 * MB})


def no_repair(events):
    last(events, "ls").update(short=["a value"])


def no_repair_from_a_sound_keeper(events):
    """Of a value's two keepers, one never comes back."""
    listing = last(events, "ls")
    death = first(events, "fault", kind="dead")
    death.update(end=listing.end + 1)
    (dead,) = death.hosts
    listing.update(short=["a value"], keepers={"a value": [dead, (dead + 1) % 4]})


def no_repair_of_damage(events):
    listings = [event for event in events if event.op == "ls"]
    events.append(record.Event(**first(events, "fault") | {"kind": "damage", "hosts": [0]}))
    for listing in listings[-12:]:
        listing.update(short=["a value"], keepers={"a value": [0, 1]})


DOCTORINGS = [
    (wrong_bytes, "exact bytes"),
    (failing("fetch", "ValueLost"), "saved values survive"),
    (failing("fetch", "Unavailable"), "errors have causes"),
    (failing("fetch", "Expelled"), "errors have causes"),
    (expired_at_its_only_load, "errors have causes"),
    (expired_after_a_load_whose_node_died, "errors have causes"),
    (lost_message, "messages arrive"),
    (repeated_message, "once and in order"),
    (revival, "no revival"),
    (found_again, "lost is final"),
    (early_free, "nothing is freed early"),
    (leak, "freed on time"),
    (kept_pages, "memory comes back"),
    (no_repair, "repaired on time"),
    (no_repair_of_damage, "repaired on time"),
    (failing("put", "StoreFull"), "errors have causes"),
    (failed_close, "errors have causes"),
    (no_repair_from_a_sound_keeper, "repaired on time"),
]


@pytest.mark.slow
def test_a_record_made_under_faults_keeps_every_promise_unless_it_is_doctored(tmp_path):
    need("ip")
    if subprocess.run("unshare --map-root-user --net true".split()).returncode:
        leave_out("needs user namespaces")
    subprocess.run([*AUDIT, "short", "--records", tmp_path], env=ENVIRONMENT, check=True)
    for doctor, promise in DOCTORINGS:
        events = record.read(tmp_path / "short")
        doctor(events)
        assert promise in Judge(events).broken, doctor


@pytest.mark.parametrize(
    ("faults", "ends"),
    [
        ([], 10),
        ([("dead", 1, 11, 20)], 200),
        ([("dead", 1, 16, 20)], 10),
        ([("dead", 0, 11, 20)], 10),
        ([("frozen", 0, 9, 20), ("dead", 1, 22, 30)], 200),
        ([("cut", 1, 11, 30)], 10),
        ([("cut", 1, 11, 50)], 65),
        ([("cut", 1, 16, 60)], 10),
        ([("cut", 1, 11, 50), ("dead", 1, 51, 60)], 200),
    ],
)
def test_a_load_leaves_its_ticket_only_if_its_host_is_lost_before_it_is_settled(faults, ends):
    def event(op, start, end=None, **facts):
        return record.Event(op=op, start=start, end=end or start, **facts)

    made = event("dumps", 5, worker="n0.1", ticket="t", kind="open", values=["v"])
    events = [
        event("run", 0, hosts=4, copies=2),
        *(event("connect", 1, worker=f"n{host}.1", host=host, slot=host) for host in range(2)),
        made,
        event("loads", 10, worker="n1.1", ticket="t"),
        *(event("fault", *span, kind=kind, hosts=[host]) for kind, host, *span in faults),
        event("sweep", 200),
    ]
    assert History(events).ticket_end(made, was_posted=True) == ends


@pytest.mark.parametrize(
    ("group_mb", "waited", "is_explained"),
    [(20, 5.9, True), (20, 6.1, False), (1000, 9.4, True), (1000, 9.6, False)],
)
def test_a_ticket_waits_for_a_dead_keeper_only_until_its_repair_is_due(
    group_mb, waited, is_explained
):
    def event(op, start, end=None, **facts):
        return record.Event(op=op, start=start, end=end or start, **facts)

    judge = Judge(
        [
            event("run", 0, hosts=4, copies=2),
            event("connect", 1, worker="n0.1", host=0, slot=0),
            event("put", 2, worker="n0.1", value="v", nbytes=group_mb * 10**6, inner=[], aim=[]),
            event("ls", 9, keepers={"v": [0, 1]}, short=[]),
            event("fault", 10, 100, kind="dead", hosts=[1]),
            event("dumps", 10, 10 + waited, worker="n0.1", ticket="t", kind="open", values=["v"]),
        ]
    )
    assert ("waits have causes" not in judge.broken) == is_explained


def survivor(events):
    return first(events, "connect", is_crowd=True, host=0).worker


def crowds_wrong_bytes(events):
    first(events, "fetch", worker=survivor(events)).update(digest="uint8(1,) 0")


def out_of_turn(step):
    def doctor(events):
        facts = {"op": "out-of-turn", "sender": survivor(events), "due": 5, "number": 5 + step}
        events.append(record.Event(**last(events, "tally") | facts))

    return doctor


def lost_last_message(events):
    last(events, "parted").missing.append(survivor(events))


def live_worker_called_gone(events):
    tally = last(events, "tally")
    tally.gone[survivor(events)] = tally.end


def crowds_early_free(events):
    values = [event.value for event in events if event.op == "put" and event.until]
    for listing, value in itertools.product((e for e in events if e.op == "ls"), values):
        listing.keepers.pop(value, None)


def crowds_leak(events):
    """The run may end before the dead host's values are due, so the last listing is put off."""
    listing, put = last(events, "ls"), next(e for e in events if e.op == "put" and e.until)
    listing.update(start=listing.start + 25, end=listing.end + 25, keepers={put.value: [0, 1]})


CROWDS_DOCTORINGS = [
    (crowds_wrong_bytes, "exact bytes"),
    (out_of_turn(-1), "once and in order"),
    (out_of_turn(1), "messages arrive"),
    (lost_last_message, "messages arrive"),
    (live_worker_called_gone, "errors have causes"),
    (crowds_early_free, "nothing is freed early"),
    (crowds_leak, "freed on time"),
]


@pytest.mark.slow
@isolated
def test_a_crowd_on_several_machines_keeps_every_promise_unless_its_record_is_doctored(tmp_path):
    (tmp_path / "secret").write_text(os.urandom(32).hex())
    addresses, entries = zip(*map(add_host, range(4)), strict=True)
    words = [*AUDIT, "short-crowd", "--secret-file", tmp_path / "secret", "--machines", *addresses]
    machines = [
        subprocess.Popen(
            [*enter, *words, f"--rank={rank}", f"--records={tmp_path}/{rank}"], env=ENVIRONMENT
        )
        for rank, enter in enumerate(entries)
    ]
    assert [machine.wait() for machine in machines] == [0] * 4
    folder = tmp_path / "0" / "short-crowd"
    for doctor, promise in CROWDS_DOCTORINGS:
        events = record.read(folder)
        doctor(events)
        assert promise in Judge(events).broken, doctor


# The audit's judge of fused sends, global arrays, plans and saves, on a small made-up record.

NAMES = names_of(0)
NEAR, FAR = "n0.1", "n1.1"
VOID = f"{VOID_GROUP}1"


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


@pytest.mark.parametrize("key", ["put 0", "publish 0"])
@pytest.mark.parametrize(
    ("inner", "error", "promise"),
    [
        (VOID, "NotSaved", None),
        (VOID, "StoreFull", "errors have causes"),
        (VOID, None, "a failed put fails its handle"),
        ("v1", "NotSaved", "errors have causes"),
    ],
)
def test_storing_a_failed_puts_handle_must_raise_that_error(key, inner, error, promise):
    events = sound_record()
    events["fused put"].update(value=None, error="NotSaved")
    events["drain"] = Event(op="fault", kind="drain", hosts=[0], start=0, end=4)
    events["recv"].update(got=[VOID])
    del events["fetch"], events["read"]
    facts = {"worker": FAR, "value": None, "name": "n", "version": "v 0", "error": error}
    facts |= {"inner" if key == "put 0" else "values": [inner]}
    facts["why"] = error and "this value was sent, but its put failed: "
    events["use"] = Event(**events[key] | facts)
    assert objections(events) == {promise} - {None}


@pytest.mark.parametrize(
    ("death", "call", "is_safe"),
    [(7, None, False), (9, None, True), (7, "flush", True), (7, "publish", True)],
)
def test_a_message_may_be_lost_with_its_host_only_until_it_is_safe(death, call, is_safe):
    events = {key: it for key, it in sound_record().items() if it.op in ("run", "connect")}
    sent = {"worker": NEAR, "values": [], "number": 0, "frail": True}
    events["put"] = Event(**sound_record()["put 0"] | {"start": 3, "end": 3})
    events["send"] = Event(op="send", to=FAR, start=5, end=5, **sent)
    events["death"] = Event(op="fault", kind="dead", hosts=[0], start=death, end=20)
    if call:
        events[call] = Event(op=call, name="n", version="v 0", start=6, end=6.5, **sent)
    assert objections(events) == ({"safe messages arrive"} if is_safe else set())


@pytest.mark.parametrize(
    ("step", "named", "is_sound"),
    [(2, 0, True), (3, 0, True), (1, 0, False), (4, 0, False), (2, 1, False)],
)
def test_a_run_may_be_refused_only_for_the_failed_put_that_it_names(step, named, is_sound):
    events = sound_record()
    events["transpose"].update(turn=0, step=2, error="StoreFull", digest=None)
    why = f"rank {named} reports: this value was sent, but its put failed"
    refusal = {"worker": FAR, "step": step, "error": "Refused", "why": why}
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


@pytest.mark.parametrize(
    ("has_fault", "freed", "call", "is_sound"),
    [
        (True, 26, (20, 30), True),
        (True, 24, (20, 30), False),
        (False, 26, (20, 30), False),
        (True, 26, (27, 27), False),
    ],
)
def test_a_plan_may_wait_only_while_a_fault_has_made_a_rank_late(has_fault, freed, call, is_sound):
    events = sound_record()
    events["third"] = Event(op="connect", worker="n2.1", host=2, slot=2, start=0, end=0)
    if has_fault:
        events["pause"] = Event(op="fault", kind="frozen", hosts=[2], start=6, end=9)
    for turn, start, end in (-1, 8, 17), (0, 17, freed):
        earlier = {"worker": FAR, "team": [FAR, "n2.1"], "turn": turn, "start": start, "end": end}
        events[f"team {turn}"] = Event(**events["transpose"] | earlier)
    events["waiter"] = Event(**events["team 0"] | {"worker": "n2.1", "start": 16, "end": 17})
    events["transpose"].update(error="Timeout", digest=None, start=call[0], end=call[1])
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


@pytest.mark.parametrize(("damaged", "is_sound"), [([2, 3], True), ([2, 1], False)])
def test_a_publish_may_find_a_value_lost_only_if_every_copy_was_damaged(damaged, is_sound):
    events = sound_record()
    events["ls"] = Event(op="ls", start=50, end=50, keepers={"v0": [2, 3]}, named={}, short=[])
    events["damage"] = Event(op="fault", kind="damage", hosts=damaged, start=51, end=51)
    lost = {"start": 60, "end": 60, "version": "s 0", "error": "ValueLost"}
    events["lost"] = Event(**events["publish 0"] | lost)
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


@pytest.mark.parametrize(
    ("error", "seconds", "paused", "is_explained"),
    [
        ("Timeout", 5, 1, True),
        ("Timeout", 5, 2, False),
        ("Timeout", 0.001, 1, False),
        ("Expelled", 5, 1, False),
    ],
)
def test_a_close_may_fail_only_after_waiting_for_a_receiver(error, seconds, paused, is_explained):
    close = Event(op="close", start=100, end=100 + seconds, worker="n0.1", error=error)
    events = [
        Event(op="run", start=0, end=0, hosts=4, copies=2),
        *(Event(op="connect", start=1, end=1, worker=f"n{h}.1", host=h, slot=h) for h in range(3)),
        Event(op="send", start=99, end=99, worker="n0.1", to="n1.1", number=1),
        Event(op="fault", start=99, end=106, kind="frozen", hosts=[paused]),
        close,
    ]
    judge = Judge.__new__(Judge)
    judge.history = History(events)
    judge.of = judge.history.of
    assert judge.explains_unsafe_mail(close) == is_explained

"""The audit's short run, and that its judge objects when that run's record is doctored."""

import os
import subprocess
import sys

import pytest

from audit import record
from audit.judge import Judge
from support import MB, ROOT, etcd_program, leave_out
from toolchain import need


def first(events, op, **facts):
    return next(e for e in events if e.op == op and e.ok and facts.items() <= e.items())


def last(events, op):
    return first(reversed(events), op)


def wrong_bytes(events):
    first(events, "fetch").update(digest="uint8(1,) 0")


def failing(op, error):
    """The last call of its kind is made when no fault is near, by a worker that lives on."""
    return lambda events: last(events, op).update(error=error)


def expired_at_its_only_load(events):
    uses = [event.ticket for event in events if event.op in ("loads", "cancel")]
    plain = {e.ticket for e in events if e.op == "dumps" and e.kind == "open" and not e.ttl}
    ticket = next(
        ticket for ticket in reversed(uses) if ticket in plain and uses.count(ticket) == 1
    )
    (use,) = (e for e in events if e.ticket == ticket and e.op in ("loads", "cancel"))
    use.update(op="loads", error="HandleExpired")


def lost_message(events):
    events.remove(last(events, "recv"))


def repeated_message(events):
    events.append(last(events, "recv"))


def revival(events):
    next(e for e in reversed(events) if e.op == "fetch" and e.error == "Expelled").pop("error")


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


DOCTORINGS = [
    (wrong_bytes, "exact bytes"),
    (failing("fetch", "ValueLost"), "saved values survive"),
    (failing("fetch", "Unavailable"), "errors have causes"),
    (failing("fetch", "Expelled"), "errors have causes"),
    (expired_at_its_only_load, "errors have causes"),
    (lost_message, "messages arrive"),
    (repeated_message, "once and in order"),
    (revival, "no revival"),
    (early_free, "nothing is freed early"),
    (leak, "freed on time"),
    (kept_pages, "memory comes back"),
    (no_repair, "repaired on time"),
    (no_repair_from_a_sound_keeper, "repaired on time"),
]


@pytest.mark.slow
def test_a_record_made_under_faults_keeps_every_promise_unless_it_is_doctored(tmp_path):
    need("ip")
    etcd_program()
    if subprocess.run("unshare --map-root-user --net true".split()).returncode:
        leave_out("needs user namespaces")
    words = [sys.executable, "-m", "audit", "short", "--records", tmp_path]
    subprocess.run(words, env=os.environ | {"PYTHONPATH": str(ROOT / "tests")}, check=True)
    for doctor, promise in DOCTORINGS:
        events = record.read(tmp_path / "short")
        doctor(events)
        assert promise in Judge(events).broken, doctor

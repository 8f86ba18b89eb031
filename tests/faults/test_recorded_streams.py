"""One short run of `audit.streams`, whose judge must also object once its record is spoiled."""

import pytest

from audit import record
from audit.streams import QUEUE
from audit.streams.judge import objections
from audit.streams.stage import Stage


def first(events, op, **facts):
    fits = (it for it in events if it.op == op and it.ok and it.stream == QUEUE)
    return next(it for it in fits if facts.items() <= it.items())


def spoiled(events):
    """Each promise's number, with an event and a change to it that breaks that promise."""
    done = first(events, "done", cursor="work")
    read = first(events, "read", who=done.who, read=done.read)
    remains, append = first(events, "remains"), first(events, "append")
    count, total, missed = remains.state
    yield 1, first(events, "look"), {"is_whole": False}
    yield 2, append, {"key": "never read"}
    yield 3, first(reversed(events), "append"), {"end": 0}
    yield 4, remains, {"state": [count, total + 1, missed]}
    yield 4, read, {"attempt": read.attempt + 1}
    yield 5, read, {"is_end": True, "end": 0}
    yield 6, append, {"number": None, "error": "Timeout", "why": "nothing was added"}
    yield 7, next(it for it in events if it.op == "memory"), {"count": 100}


@pytest.mark.slow
def test_every_promise_holds_while_clients_and_a_leader_fail(start, tmp_path):
    cluster = start(4, voters=3, memory="256MiB")
    faults = ["kill_clients", "replace_counter", "kill_leader"]
    Stage(tmp_path, cluster, seed=1, biggest=1 << 20).run(faults)
    events = record.read(tmp_path / "record")
    assert not objections(events)
    for promise, event, change in spoiled(events):
        others = [it for it in events if it is not event]
        wrong = [record.Event(**event | change), *([event] if "attempt" in change else [])]
        found = objections(sorted(others + wrong, key=lambda it: it.start))
        assert any(it.startswith(f"{promise}:") for it in found), (promise, change)

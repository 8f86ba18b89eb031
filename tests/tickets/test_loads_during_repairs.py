"""What a load waits for while one of its value's keepers is away."""

import time

import pytest

import moorings
from fetches.test_slow_links import start_hosts
from support import MB, WrongAnswer, demand, eventually
from support.network import isolated, shell
from support.open_bugs import must_not_raise

pytestmark = pytest.mark.slow

SECONDS = 60


def id_of(host):
    listed = host.worker.stats()["hosts"].items()
    return next(id for id, it in listed if it["address"].startswith(f"{host.address}:"))


def put_on(owner, backup, value):
    wanted = [id_of(owner), id_of(backup)]

    def attempt():
        handle = owner.worker.put(value, to=backup.worker.id)
        return [handle] * (handle.hosts == wanted)

    return eventually(attempt, SECONDS)[0]


@isolated
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6173")
def test_a_small_item_is_read_before_its_lost_hosts_values_are_repaired(tmp_path):
    analysis, backup, model = start_hosts(tmp_path, 3)
    model.worker.publish("state", [put_on(model, backup, bytes(4 * MB)) for _ in range(10)])
    model.worker.writer("out", cursors=["disk"]).append([put_on(model, backup, bytes(20_000))])
    reader = analysis.worker.reader("out", cursor="disk")
    backup.limit()
    shell(f"ip link set v{model.number} nomaster")
    model.node.kill()
    with must_not_raise(moorings.Timeout, moorings.Unavailable):
        began = time.monotonic()
        assert reader.read(timeout=8).body[0].fetch(timeout=8) == bytes(20_000)
    demand(time.monotonic() < began + 8, "it waited for the repair")

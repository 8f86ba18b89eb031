"""A host goes on when its open files, or the queue of its link, are all but used up."""

import contextlib
import json
import socket
import subprocess
import time
from concurrent.futures import wait

import pytest

import moorings
from support import MB, WrongAnswer, demand
from support.network import Hosts, isolated, shell


@isolated
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6147")
def test_a_node_that_can_take_no_more_workers_still_has_files_for_its_puts(tmp_path):
    first, *others = Hosts(tmp_path, files=128, count=4).workers
    with contextlib.ExitStack() as crowd:
        with pytest.raises(moorings.Error):
            for _ in range(128):
                crowd.enter_context(moorings.connect(first.address))
        puts = [first.put_async(bytes(30 * MB), to=other.id) for other in others]
        ended, waiting = wait(puts, 5)
    wait(puts, 60)
    demand(not waiting and not any(it.exception() for it in ended), "its puts stand still")


def top_up_queue(device, address, nbytes):
    """With datagrams that nobody reads."""
    words = f"PATH=$PATH:/usr/sbin:/sbin tc -j -s qdisc show dev {device}"
    queued = json.loads(subprocess.check_output(words, shell=True))[0]["backlog"]
    for _ in range((nbytes - queued) // 1400):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(bytes(1400), (address, 9))


@pytest.mark.slow
@isolated
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6150")
def test_a_host_whose_round_trips_take_three_seconds_is_not_expelled(tmp_path):
    hosts = Hosts(tmp_path, flags=["--expel-after=15"])
    gone = hosts.workers[0].watch(hosts.workers[2].id)
    shell("tc qdisc add dev v2 root tbf rate 4mbit burst 16kb limit 10mb")
    deadline = time.monotonic() + 25
    while not gone.done() and time.monotonic() < deadline:
        top_up_queue("v2", hosts.addresses[2][0], 3 * 4_000_000 // 8)
        time.sleep(0.2)
    was_expelled = gone.done()
    shell("tc qdisc del dev v2 root")
    demand(not was_expelled, "it was expelled")

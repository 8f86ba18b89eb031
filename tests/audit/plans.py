"""The passes. A run is one cluster's life; an episode is one story of faults within it."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor
from time import sleep
from typing import NamedTuple

from .record import now


class Run(NamedTuple):
    name: str
    episodes: list
    hosts: int = 7
    copies: int = 2
    flags: tuple = ("--memory=3GiB",)
    load: float = 1.0
    rest: float = 15
    spills: bool = False
    crowd: float = 0  # The share of the full load that runs beside the clients.
    is_basic: bool = False  # It has no fused sends, global arrays, plans or saves.
    loss: float = 0  # The share of all packets that is lost throughout. It excuses nothing.
    has_giants: bool = False  # Values of up to 2 GB.


def during(seconds, fault):
    """An episode of one fault, which `fault(stage)` gives."""

    def episode(stage):
        with fault(stage):
            sleep(seconds)

    return episode


def workers_end(stage):
    for how in [signal.SIGKILL, signal.SIGTERM] * (3 if stage.run.load >= 1 else 1):
        stage.end_workers(how, stage.random.choice(stage.loaders))
        sleep(2)


def workers_freeze(stage):
    """One for just under the limit, one for just over, and one until its values must be freed."""
    short, over, long = stage.random.sample(stage.loaders, 3)
    with stage.frozen_workers(long):
        with stage.frozen_workers(over):
            with stage.frozen_workers(short):
                sleep(28)
            sleep(6)
        sleep(20)


def keepers_die(gap, down, power=False, owner_first=True):
    def episode(stage):
        first, second = stage.fellow_keepers()[:: 1 if owner_first else -1][:2]
        with stage.dead(first, power=power):
            sleep(gap)
            with stage.dead(second, power=power):
                sleep(down)

    return episode


def keepers_said_dead(stage):
    hosts = stage.fellow_keepers()
    with stage.dead(*hosts, power=True) as facts:
        sleep(12)
        facts["known"] = now()
        for host in hosts:
            stage.command("expel", f"{stage.places[host][0]}:7400", "--dead")
        sleep(15)


def rolling_restart(stage):
    for host in stage.pick(3):
        with stage.dead(host):
            pass
        sleep(10)


def back_then_fellow_dies(stage):
    """The one that comes back has an old copy of the group, and must not pass for up to date."""
    first, second = stage.fellow_keepers()[:2]
    with stage.frozen(first):
        sleep(3)
    sleep(10)
    with stage.dead(second, power=True):
        sleep(12)


def one_of_two_returns(stage):
    """Both keepers are expelled, and one dies out there. The other's copies must be enough."""
    hosts = stage.fellow_keepers()[:2]
    with stage.cut(hosts[:1], arbiters=True), stage.frozen(hosts[1]):
        sleep(42)
        stage.out.subtract(hosts[1:])
        death = stage.dead(hosts[1])
        death.__enter__()
        stage.out.update(hosts[1:])
    sleep(20)
    death.__exit__(None, None, None)


def flapping(stage):
    """Each keeper in turn is silent for about as long as it takes to start a repair."""
    hosts = stage.fellow_keepers()
    for turn in range(10):
        host = hosts[turn % len(hosts)]
        with stage.frozen(host) if turn % 3 else stage.cut([host], arbiters=True):
            sleep(stage.random.uniform(1.5, 4))
        sleep(stage.random.uniform(0, 1.5))


def keepers_parted(seconds, way):
    def fault(stage):
        owner, backup = stage.fellow_keepers()[:2]
        return stage.cut([owner], [backup], way=way)

    return during(seconds, fault)


def death_without_log(stage):
    with stage.log_down():
        sleep(3)
        death = stage.dead(*stage.pick())
        death.__enter__()
        sleep(10)
    sleep(15)
    death.__exit__(None, None, None)


def leader_dies(stage):
    stage.kill_leader()


def drain_and_stop(stage):
    (host,) = stage.pick()
    with stage.fault("drain", [host]):
        stage.command("drain", host=host)
        with stage.dead(host):
            sleep(3)


def two_of_three_die(stage):
    with stage.dead(*stage.fellow_keepers()[:2], power=True):
        sleep(20)


def storm(seconds, deaths):
    """Three series of faults at once, on hosts of their own. Only one has deaths, far apart."""

    def series(stage, number):
        dice, hosts = random.Random(f"{stage.run.name} {number}"), stage.hosts[number::3]
        end = now() + seconds
        while now() < end:
            host, way = dice.choice(hosts), dice.choice(["both", "in", "out"])
            other = dice.choice([each for each in stage.hosts if each != host])
            faults = [
                stage.frozen(host),
                stage.cut([host], arbiters=True, way=way),
                stage.cut([host], way=way),
                stage.cut([host], [other], way=way),
                stage.no_arbiters(host),
                *[stage.log_down()] * (number == 1),
            ]
            is_death = deaths and number == 0
            with stage.dead(host, power=way == "both") if is_death else dice.choice(faults):
                sleep(dice.choice([1, 2.5, 3, 4, 6, 12] + [38] * (not deaths)))
            sleep(40 if is_death else dice.uniform(0, 6))

    def episode(stage):
        with ThreadPoolExecutor() as pool:
            list(pool.map(series, [stage] * 3, range(3)))

    return episode


def isolated(seconds, count=1, **how):
    return during(seconds, lambda stage: stage.cut(stage.fellow_keepers()[:count], **how))


def frozen(seconds, count=1, **how):
    return during(seconds, lambda stage: stage.frozen(*stage.fellow_keepers()[:count], **how))


def dead(seconds, count=1, **how):
    return during(seconds, lambda stage: stage.dead(*stage.fellow_keepers()[:count], **how))


def slow(seconds, mbit):
    return during(seconds, lambda stage: stage.slow(stage.fellow_keepers()[0], mbit))


def suspended(seconds, arbiters=False):
    return during(seconds, lambda stage: stage.suspended(arbiters))


def damage(count):
    def episode(stage):
        sleep(25)
        hosts = stage.fellow_keepers()[:count]
        for host in hosts * 4:
            stage.damage(host)
            sleep(4)

    return episode


def one_disk_fills(stage):
    with stage.full_disks(*stage.pick()):
        sleep(30 if stage.crowd else 45)


def death_with_no_room(stage):
    (host,) = stage.pick()
    with stage.full_disks(*stage.hosts):
        sleep(25)
        with stage.dead(host):
            sleep(35)


def cut_from_most(stage):
    """It reaches only one other host, which then dies."""
    host, third = stage.fellow_keepers()[:2]
    with stage.cut([host], [each for each in stage.hosts if each not in (host, third)]):
        sleep(20)
        with stage.fault("cut", [host]), stage.dead(third):
            sleep(8)
        sleep(10)


def log_down(seconds, **how):
    return during(seconds, lambda stage: stage.log_down(**how))


def no_arbiters(seconds):
    return during(seconds, lambda stage: stage.no_arbiters(*stage.pick()))


def many_workers_fail(stage):
    """In each of four ways, one client. In three of them, a fiftieth of the crowd with it."""
    clients = stage.random.sample(stage.loaders, 4)
    crowd = stage.random.sample(list(stage.crowd), len(stage.crowd) // 50 * 3)
    killed, short, over = ([clients[way], *crowd[way::3]] for way in range(3))
    stage.end_workers(signal.SIGKILL, *killed)
    stage.end_workers(signal.SIGTERM, clients[3])
    with stage.frozen_workers(*over):
        with stage.frozen_workers(*short):
            sleep(27)
        sleep(8)


def one_disk_is_damaged(stage):
    for _ in range(3):
        stage.damage(stage.hosts[-1])
        sleep(3)


def crowded_passes(hosts=8, share=1.0):
    """The last host has the busiest owner, and the first may have the arbiters."""
    last = hosts - 1
    in_memory = [
        during(12, lambda stage: stage.dead(last, power=True)),
        many_workers_fail,
        keepers_parted(12, "both"),
        during(10, lambda stage: stage.frozen(1)),
        during(38, lambda stage: stage.cut([last - 1], arbiters=True)),
        dead(4, 2),
    ]
    spilling = [
        one_disk_fills,
        leader_dies,
        log_down(35),
        death_without_log,
        log_down(3, lost=True),
        one_disk_is_damaged,
    ]
    # About 12 GiB are alive, with every copy.
    roomy, tight = (f"--memory={int(mib * max(share, 0.4) / hosts)}MiB" for mib in (40960, 8192))
    common = {"hosts": hosts, "crowd": share, "rest": 16}
    brief = [
        during(6, lambda stage: stage.cut([last], arbiters=True)),
        during(2, lambda stage: stage.dead(last, power=True)),
    ]
    return {
        "short-crowd": [
            Run("short-crowd", brief, hosts, load=0.1, rest=3, crowd=0.012, is_basic=True)
        ],
        "full": [
            Run("full-hosts", in_memory, flags=(roomy,), **common),
            Run("full-disks-log", spilling, flags=(tight,), spills=True, **common),
        ],
    }


ENCRYPTED = ("--memory=3GiB", "--encrypt-values")
SPILLING = {"flags": ("--memory=384MiB",), "spills": True, "hosts": 5, "rest": 25}

PASSES = {
    "short": [
        Run("short", [dead(6), frozen(4), workers_end], hosts=4, load=0.3, rest=4, is_basic=True)
    ],
    "first": [
        Run("workers", [workers_end, workers_freeze, rolling_restart, drain_and_stop]),
        Run("apart", [keepers_die(10, 30), keepers_die(10, 8, True, False), back_then_fellow_dies]),
        Run("both-die", [dead(40, 2), keepers_said_dead, keepers_die(2.5, 5, power=True)]),
        Run("frozen", [frozen(27), frozen(55), frozen(12, workers=False), flapping]),
        Run("both-away", [frozen(45, 2), isolated(45, 2, arbiters=True), one_of_two_returns]),
        Run(
            "cuts",
            [isolated(40), isolated(20, way="in"), isolated(40, way="out", arbiters=True)],
            flags=ENCRYPTED,
        ),
        Run("pairs", [keepers_parted(45, "both"), keepers_parted(20, "in"), isolated(20, 2)]),
        Run(
            "arbiters",
            [
                leader_dies,
                log_down(45),
                no_arbiters(40),
                death_without_log,
                log_down(5, lost=True),
            ],
        ),
        Run("three-copies", [two_of_three_die, frozen(40, 3), flapping, dead(5, 3)], copies=3),
        Run("three-hosts", [dead(40, power=True), flapping, frozen(40, 2)], hosts=3, load=2),
    ],
    "second": [
        Run(
            "suspended", [suspended(60), suspended(40, arbiters=True), suspended(3), suspended(12)]
        ),
        Run("detours", [cut_from_most, keepers_parted(20, "out"), keepers_parted(5, "both")]),
        Run("spill-deaths", [keepers_die(10, 8), frozen(40, 2), flapping], **SPILLING),
        Run("spill-full", [one_disk_fills, death_with_no_room], **SPILLING),
        Run("spill-damage", [damage(1), damage(2)], **SPILLING),
        Run("slow", [slow(45, 100), slow(45, 10)]),
        Run("storm", [storm(200, deaths=False)]),
        Run("deadly-storm", [storm(200, deaths=True)]),
        Run("storm-of-three", [storm(200, deaths=False)], copies=3, flags=ENCRYPTED),
    ],
    "third": [
        Run(
            "giants",
            [dead(8, power=True), frozen(8), isolated(8, arbiters=True), keepers_die(10, 4)],
            hosts=5,
            flags=("--memory=12GiB",),
            load=0.3,
            has_giants=True,
        ),
        Run(
            "lossy",
            [keepers_die(10, 8), keepers_parted(10, "both"), leader_dies, frozen(8), workers_end],
            hosts=5,
            loss=0.01,
        ),
    ],
}

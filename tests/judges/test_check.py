"""`moorings check` with the real 30 s and 15 s limits, on this build and on broken ones.

The runs mostly wait, so one runs for each core, and each test takes the verdict of one.
A small machine leaves the later runs out, unless `-k` picks them.
"""

import itertools
import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

import pytest

import moorings
from audit.scenes import SCENES
from moorings_check import loss, plan
from moorings_check.clocks import align
from moorings_check.record import Clock
from support import ROOT, available_cores, leave_out

CHECK = [sys.executable, "-m", "moorings.check"]
CORES = min(available_cores(), 16)
LOAD = ["--puts", str(8 + 2 * CORES), "--handoffs", str(50 * CORES)]
WORKER_FAULTS = [*plan.WORKER_FAULTS, "join", "delay"]
CLEAN_SECONDS = 180
CLEAN = {
    "lost-hosts": ["restart", "lose-in-turn", "drain", "corrupt"],
    "pauses": ["pause-host-29", "pause-host-33", "arbiter-outage"],
    "partitions": ["isolate", "isolate-long", "one-way", "partial"],
    "two-at-once": ["lose-two", "isolate-two", "arbiter-for-one"],
    "early-repair": ["lose-two-apart", "partial-long"],
    "detours": ["detour", "detour-one-way", "suspend", "stranded"],
    "slow-hosts": ["slow", "slow-and-lose", "starve"],
    "disks": ["disk-full", "disk-slow", "disk-damage"],
    # Twice, so once when every host has long had values, as is not so in "early-repair".
    "parted-keepers": ["partial-long"],
    "paused-arbiter": ["pause-arbiter", "restart"],
    "slow-backups": ["slow-and-restart"],
}
# These are run with `--voters 5`, and with calls about published names.
VOTING = {
    "leaders-lost": ["kill-leader", "kill-leaders", "isolate-leader", "lose-two"],
    "leaders-paused": ["pause-leader-29", "pause-leader-33", "isolate-leader-long"],
    "voters-parted": ["partial", "one-way", "drain", "suspend", "restart", "corrupt"],
}
CLEAN |= VOTING
CROWD = ["--handles", 1000 * CORES, "--forwards", 100 * CORES]
CROWD += ["--faults", ",".join(["restart,isolate-long,partial,pause-host-33", *WORKER_FAULTS])]
AIMED = ["restart", "pause-host-33", "isolate", "partial", "drain"]
BROADCAST_SECONDS, BROADCAST = 130, ["lossy", "slow", "starve"]
PUBLISHED = ["restart", "pause-host-33", "isolate", "arbiter-outage"]
BROKEN = {
    "SavedWithoutBackup": ("1", "slow-and-restart"),
    "ReusePinned": ("2", "crash"),
    "NoHoldInTransit": ("3", "partial,delay"),
    "NeverExpel": ("4", "pause-33,pause-host-33"),
    "DeadWorkerHolds": ("5", "crash"),
    "KeepDisowned": ("5", "isolate"),
    "WipeWhenExpelled": ("1", "isolate-two"),
    "NoUnexpect": ("5", "crash"),
}
# A run's seed is its place here, so new ones go last.
RUNS = [*list(CLEAN)[:4], *list(BROKEN)[:5], "crowd"]
RUNS += ["KeepDisowned", "early-repair", "WipeWhenExpelled", "copies", "aimed", "NoUnexpect"]
RUNS += ["detours"]
RUNS += ["slow-hosts", "disks"]
RUNS += ["published", "broadcasts"]
RUNS += ["parted-keepers"]
RUNS += ["paused-arbiter", *VOTING]
RUNS += ["slow-backups"]
# They take a quarter of an hour.
RUNS_PER_CORE = 5


def debug_build():
    """Only a build with debug assertions can be told to misbehave."""
    subprocess.run("cargo build --profile test -p moorings-cli".split(), cwd=ROOT, check=True)
    return ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug" / "moorings"


def runs_with_time(session):
    """Of the runs whose tests were picked, as many as this machine has time for. CI has for all."""
    tests = [test for test in session.items if "verdict_of" in test.fixturenames]
    cases = [test.callspec.params.values() for test in tests if hasattr(test, "callspec")]
    picked = [name for name in RUNS if any(name in case for case in cases)]
    return picked if os.environ.get("CI") == "true" else picked[: RUNS_PER_CORE * available_cores()]


@pytest.fixture(scope="module")
def verdict_of(request, tmp_path_factory):
    runs = {
        name: ["--seconds", CLEAN_SECONDS, "--faults", ",".join(faults + WORKER_FAULTS)]
        for name, faults in CLEAN.items()
    }
    for name in VOTING:
        runs[name] += ["--voters", 5, "--published", 20]
    binary = debug_build()
    for flaw, (_, faults) in BROKEN.items():
        runs[flaw] = ["--seconds", 90, "--faults", faults, "--flaw", flaw, "--binary", binary]
    for flaw in ("KeepDisowned", "WipeWhenExpelled"):  # they show only in one host's share
        runs[flaw] += ["--puts", 60, "--handoffs", 50]
    runs["crowd"] = ["--seconds", CLEAN_SECONDS, *CROWD]
    runs["copies"] = [*runs["two-at-once"], "--copies", 3]
    runs["aimed"] = ["--seconds", CLEAN_SECONDS, "--faults", ",".join(AIMED + WORKER_FAULTS)]
    runs["aimed"] += ["--aimed", 0.7, "--fill"]
    runs["published"] = ["--seconds", CLEAN_SECONDS, "--published", 20]
    runs["published"] += ["--faults", ",".join(PUBLISHED + WORKER_FAULTS)]
    runs["broadcasts"] = ["--seconds", BROADCAST_SECONDS, "--broadcasts", 0.5]
    runs["broadcasts"] += ["--faults", ",".join(BROADCAST)]
    runs["NoUnexpect"] += ["--aimed", 1, "--puts", 60, "--handoffs", 50]
    folder = tmp_path_factory.mktemp("check")
    runs["disks"] += ["--spill-directory", folder / "spill"]
    processes = []
    # Pytest changes the environment between tests, and a child that inherits it then can't start.
    environment = dict(os.environ)

    def run(name):
        seed = RUNS.index(name) + 1
        options = [*runs[name], "--seed", seed, "--record", folder / name]
        command = [*CHECK, *LOAD, "--json", *map(str, options)]
        if name == "broadcasts" and not loss.is_allowed():
            command[:0] = loss.IN_OWN_NETWORK
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
            processes.append(process)
            return process.communicate()[0]

    def verdict(name):
        if name not in outputs:
            pytest.skip(f"needs {RUNS.index(name) // RUNS_PER_CORE + 1} cores, or to be run alone")
        print(f"To see why: moorings check judge {folder / name}")
        return json.loads(outputs[name].result())

    # Each is a cluster of its own, and sixteen of them on two cores can't even start.
    with ThreadPoolExecutor(available_cores()) as pool:
        as_tested = sorted(runs_with_time(request.session), key=[*BROKEN, *runs].index)
        outputs = {name: pool.submit(run, name) for name in as_tested}
        yield verdict
        pool.shutdown(wait=False, cancel_futures=True)
        for process in processes:
            process.kill()


def judge(*arguments):
    result = subprocess.run([*CHECK, "judge", "--json", *arguments], stdout=subprocess.PIPE)
    return json.loads(result.stdout)


def broken(verdict):
    return {promise: found[:5] for promise, found in verdict["violations"].items() if found}


@pytest.mark.heavy
@pytest.mark.timeout(900)
@pytest.mark.usefixtures("verdict_of")  # so that it overlaps with the other runs
def test_records_of_separate_machines_are_judged_by_a_list_of_faults(tmp_path):
    """Two clocks are far out, and one machine loses power and starts its command again."""
    hosts, memory = 5, 512 << 20
    with moorings.LocalCluster(hosts, memory=memory) as cluster, ExitStack() as cleanup:

        def start(host):
            options = ["--host", host, "--hosts", hosts, "--workers", 15, "--seconds", 45]
            options += ["--faults", "crash,leave"]
            options += ["--node", cluster.nodes[host].address, "--record", tmp_path / str(host)]
            load = subprocess.Popen([*CHECK, "load", *LOAD, *map(str, options)])
            cleanup.enter_context(load)
            cleanup.callback(load.kill)
            return load

        for host, error_s in [(1, 3600), (2, -100)]:
            (folder := tmp_path / str(host)).mkdir()
            right = Clock.of(folder)
            wrong = replace(
                right, offset_s=right.offset_s + error_s, started=right.started + error_s
            )
            next(folder.glob("clock-*")).write_text(json.dumps(vars(wrong)))
        loads = [start(host) for host in range(hosts)]
        time.sleep(25)
        lost_at = time.time()
        loads[1].kill()
        cluster.nodes[1].restart(repaired=False)
        back_at = time.time()
        loads[1] = start(1)
        assert [load.wait() for load in loads] == [0] * hosts

    faults = tmp_path / "faults.toml"
    faults.write_text(f'[[fault]]\nkind="kill-node"\nhosts=[1]\nstart={lost_at}\nend={back_at}\n')
    verdict = judge(tmp_path, "--faults", faults)
    assert (broken(verdict), verdict["untested"]) == ({}, [])
    assert "cause" in broken(judge(tmp_path)), "without the list, nothing explains the errors"
    for path in tmp_path.rglob("host2-*"):
        path.unlink()
    assert "the record has nothing of host 2" in judge(tmp_path, "--faults", faults)["untested"]


@pytest.mark.heavy
@pytest.mark.timeout(900)
@pytest.mark.usefixtures("verdict_of")
def test_separate_machines_may_join_and_be_drained(tmp_path):
    with moorings.LocalCluster(4, memory=512 << 20) as cluster, ExitStack() as cleanup:

        def check(command, host, *options):
            options += ("--host", host, "--node", tmp_path / f"{host}.sock")
            options += ("--record", tmp_path / str(host))
            process = subprocess.Popen([*CHECK, command, *map(str, options)])
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process

        for host, node in enumerate(cluster.nodes):
            (tmp_path / f"{host}.sock").symlink_to(node.address)
        shape = [*LOAD, "--hosts", 5, "--workers", 15, "--seconds", 60]
        loads = [check("load", host, *shape) for host in range(5)]
        time.sleep(15)
        (tmp_path / "4.sock").symlink_to(cluster.add_node().address)
        time.sleep(15)
        assert check("drain", 1).wait() == 0
        time.sleep(3)
        stopped_at = time.time()
        cluster.nodes[1].restart(repaired=False)
        assert [load.wait() for load in loads] == [0] * 5

    faults = tmp_path / "faults.toml"
    faults.write_text(
        '[[fault]]\nkind="absent"\nhosts=[4]\nstart=0\n'
        f'[[fault]]\nkind="stop-node"\nhosts=[1]\nstart={stopped_at}\n'
    )
    verdict = judge(tmp_path, "--faults", faults)
    assert (broken(verdict), verdict["untested"]) == ({}, [])
    assert verdict["faults"] == {"absent": 1, "drain": 1, "stop-node": 1}


@pytest.mark.heavy
@pytest.mark.timeout(900)
@pytest.mark.parametrize("flaw", BROKEN)
def test_a_broken_build_is_caught(verdict_of, flaw):
    promise, _ = BROKEN[flaw]
    assert promise in broken(verdict_of(flaw))


@pytest.mark.heavy
@pytest.mark.timeout(900)
@pytest.mark.parametrize("name", [*CLEAN, "crowd", "copies", "aimed", "published"])
def test_every_promise_holds(verdict_of, name):
    verdict = verdict_of(name)
    assert (broken(verdict), verdict["untested"]) == ({}, [])
    assert {"kill-worker", "pause-worker 29 s", "pause-worker 33 s"} <= set(verdict["faults"])
    assert verdict["counts"]["uses of an expelled worker's handles"]
    if name == "aimed":
        assert {"aimed puts", "background fetches", "hosts filled"} <= set(verdict["counts"])
    if name == "detours":
        assert verdict["counts"]["messages round a cut"] and verdict["faults"]["suspend"]
        assert verdict["faults"]["cut"]
    if name == "published":
        assert {"changes of published names", "lookups"} <= set(verdict["counts"])
    if name == "early-repair":
        assert "groups whose keepers died within 15 s" in verdict["counts"]
    if name == "parted-keepers":
        assert "groups whose keepers were parted" in verdict["counts"]


@pytest.mark.heavy
@pytest.mark.timeout(900)
@pytest.mark.parametrize("name", ["broadcasts"])
def test_every_promise_holds_in_broadcasts_with_a_lossy_a_slow_and_a_starved_host(verdict_of, name):
    if not loss.is_allowed() and subprocess.run(["env", *loss.IN_OWN_NETWORK, "true"]).returncode:
        leave_out("needs user namespaces and ip")
    verdict = verdict_of(name)
    assert (broken(verdict), verdict["untested"]) == ({}, [])
    assert set(verdict["faults"]) == set(BROADCAST)
    assert verdict["counts"]["broadcasts"] > 20


@pytest.mark.heavy
@pytest.mark.timeout(900)
def test_the_clean_runs_have_time_for_every_kind_of_fault():
    audited = {name for _, names in SCENES.values() for name in names} & set(plan.SCENES)
    assert set(sum(CLEAN.values(), WORKER_FAULTS + BROADCAST)) | audited == set(plan.NAMES)
    for names in [*CLEAN.values(), AIMED, PUBLISHED]:
        assert plan.WARM_UP_S + sum(plan.EPISODES[n].lasts_s for n in names) <= CLEAN_SECONDS


# The judge compares events of different machines that are a millisecond apart.


def test_clocks_that_differ_and_drift_agree_once_aligned():
    rng, start = random.Random(1), 1.8e9
    errors = {"a": (0.0, 0.0), "b": (0.08, 30e-6), "c": (-3600.0, -20e-6)}

    def reading(name: str, seconds: float) -> float:
        offset_s, drift = errors[name]
        return start + offset_s + seconds * (1 + drift)

    messages = []
    for seconds, (one, other) in itertools.product(range(800), itertools.permutations(errors, 2)):
        stalled = one == "b" and 100 < seconds < 150
        took_s = 0.0005 + rng.expovariate(1000) + 5 * stalled
        messages.append((one, other, reading(one, seconds), reading(other, seconds + took_s)))
    corrections = align(list(errors), messages)
    for seconds in (0, 400, 800):
        times = [reading(n, seconds) + corrections[n].at(reading(n, seconds)) for n in errors]
        assert max(times) - min(times) < 0.0005


def test_clocks_agree_where_each_pair_has_few_messages_and_some_take_seconds():
    rng, start = random.Random(1), 1.8e9
    zero = {str(machine): start + rng.uniform(-30, 30) for machine in range(256)}
    messages = []
    for _ in range(14_000):
        (one, other), seconds = rng.sample(list(zero), 2), rng.uniform(0, 75)
        took_s = 0.0005 + rng.expovariate(1000) + rng.uniform(0, 5) * (rng.random() < 0.05)
        messages.append((one, other, zero[one] + seconds, zero[other] + seconds + took_s))
    corrections = align(list(zero), messages)
    for seconds in (0, 75):
        times = [at + seconds + corrections[n].at(at + seconds) for n, at in zero.items()]
        assert max(times) - min(times) < 0.02

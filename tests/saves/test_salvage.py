"""Saving what is left of a cluster whose log is lost or in doubt."""

import contextlib
import glob
import json
import math
import os
import re
import shutil
import signal
import subprocess
import threading

import numpy as np
import psutil
import pytest

import moorings
from launching.test_run import hosts as hosts
from launching.test_run import launched, python
from membership.test_recovering_the_log import load_salvaged
from membership.test_recovering_the_log import where as where
from moorings_check import disk
from support import (
    MB,
    MOORINGS,
    WrongAnswer,
    all_processes,
    arbiter_of,
    await_empty,
    await_stats,
    command,
    eventually,
    noise,
    sample_save,
)
from support.faults import declare_dead, keepers, paused
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise
from support.recoveries import force_recovery, is_frozen


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "salvaged"


@pytest.fixture
def load(start, connect):
    """Gives a worker of a new cluster that has loaded the path."""

    def load(path):
        (worker := connect(start(1, copies=1, memory="256MiB").nodes[0])).load(path)
        return worker

    return load


def salvage(folder, node, code=0):
    done = command("salvage", folder, node=node, check=False)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr


def left_out(said):
    return re.findall(r'NOT salvaged: "(.*)"', said)


def in_doubt(folder):
    (save,) = folder.glob("salvaged-*")
    assert not any(folder.glob("save-*"))
    return save


def await_no_leader(node):
    def has_none():
        done = command("status", "--json", node=node, check=False)
        return done.returncode or not json.loads(done.stdout)["leader"]

    eventually(has_none, 30)


@pytest.mark.parametrize("carry_limit", [None, 1 << 10], ids=["default", "carried"])
def test_every_form_of_value_outlives_the_majority(start, connect, folder, load, carry_limit):
    cluster = start(3, voters=3, copies=3, carry_limit=carry_limit)
    sample_save.publish(connect(cluster.nodes[0]))
    names = connect(last := cluster.nodes[2]).published()
    for node in cluster.nodes[:2]:
        node.kill()
    await_no_leader(last)
    said = salvage(folder, last)
    assert cluster.nodes[0].listen in said and last.listen not in said
    assert (worker := load(folder)).published() == names
    sample_save.check(worker)
    worker.save(folder)
    assert [it.name for it in folder.glob("save-*")] == ["save-000002"]


def test_a_name_with_a_lost_value_is_listed_and_the_others_are_whole(start, connect, folder, load):
    cluster = start(4, copies=1, carry_limit=1, restart_arbiter=False)
    here, there, doomed = map(connect, cluster.nodes[1:])
    shared, lost = there.put(noise(MB, 1)), doomed.put(noise(MB, 2))
    doomed.publish("its object", None)
    doomed.send(there.id, lost)
    lost = there.recv().body
    there.publish("deep", [shared, there.put(b"only here"), there.put([there.put([lost])])])
    there.publish("whole", there.put([shared, shared]))
    here.publish("other", here.put(noise(MB, 3)))
    assert len(connect(cluster.nodes[0]).published()) == 4
    cluster.arbiter.kill()
    cluster.nodes[3].kill()
    assert left_out(salvage(folder, cluster.nodes[0], 3)) == ["deep", "its object"]
    assert (worker := load(in_doubt(folder))).published() == ["other", "whole"]
    first, second = worker.lookup("whole").fetch()
    assert first == second and np.array_equal(first.fetch(), noise(MB, 1))
    assert np.array_equal(worker.lookup("other").fetch(), noise(MB, 3))
    assert len(list(folder.glob("*/n0/*"))) == 3


def test_a_copy_that_was_only_fetched_will_do(start, connect, folder, load):
    cluster = start(3, copies=1, restart_arbiter=False)
    maker, reader = map(connect, cluster.nodes[:2])
    maker.send(reader.id, maker.put(noise(MB, 1)))
    reader.publish("sst", handle := reader.recv().body)
    array = handle.fetch()
    assert connect(cluster.nodes[2]).published() == ["sst"]
    cluster.arbiter.kill()
    cluster.nodes[0].kill()
    assert not left_out(salvage(folder, cluster.nodes[2], 3))
    assert np.array_equal(load(in_doubt(folder)).lookup("sst").fetch(), array)


def test_a_host_that_is_behind_goes_by_the_furthest_table(start, connect, folder, load):
    cluster = start(3, copies=1, expel_after=60, restart_arbiter=False)
    (worker := connect(cluster.nodes[0])).publish("day", 1)
    worker.publish("removed", 1)
    assert connect(behind := cluster.nodes[2]).lookup("day") == 1
    with paused(behind.pid):
        for index in range(300):
            worker.publish("day", index)
        worker.unpublish("removed")
        cluster.arbiter.kill()
    salvage(folder, behind)
    assert (later := load(folder)).published() == ["day"] and later.lookup("day") == 299


def test_values_need_no_room_and_may_be_spilled(start, connect, folder, load, tmp_path):
    cluster = start(2, memory=64 * MB, spill_directory=tmp_path / "spill", restart_arbiter=False)
    small = cluster.add_node(memory=8 * MB, spill_directory=None)
    worker, sizes = connect(cluster.nodes[0]), [20 * MB + 1] * 6 + [4 * MB, 0]
    worker.publish("fields", [worker.put(noise(size, seed)) for seed, size in enumerate(sizes)])
    assert disk.used_bytes(cluster.nodes[0].pid, tmp_path / "spill") > 40 * MB
    cluster.arbiter.kill()
    # Each value must then come from its other keeper.
    assert disk.damage(cluster.nodes[0].pid, tmp_path / "spill", 0.1)
    salvage(folder, small)
    for seed, handle in enumerate(load(folder).lookup("fields")):
        assert np.array_equal(handle.fetch(), noise(sizes[seed], seed))


@pytest.mark.slow
def test_a_store_whose_disk_hangs_is_asked_last(start, connect, folder, load, tmp_path):
    cluster, faulty = start(1, memory=64 * MB, restart_arbiter=False), disk.Disk(tmp_path / "spill")
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={cluster.directory}/sick.sock"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}", "--memory=8MiB"]
    threading.Thread(target=faulty.serve, daemon=True).start()
    words += [f"--spill-directory={faulty.directory}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=faulty.enter) as sick:
        try:
            assert sick.stdout.readline()
            with moorings.connect(f"{cluster.directory}/sick.sock") as worker:
                for day in range(40):
                    worker.publish(f"day/{day}", worker.put(noise(MB, day)))
                await_stats(worker, under_replicated=0)
            assert len(connect(cluster.nodes[0]).published()) == 40
            cluster.arbiter.kill()
            faulty.delay_s = lambda: math.inf
            # A wait for each value on that disk would take 160 s.
            words = [MOORINGS, "salvage", folder, "--node", f"{cluster.directory}/sick.sock"]
            subprocess.run(words, check=True, timeout=80)
        finally:
            sick.kill()
            faulty.delay_s = lambda: 0
    worker = load(folder)
    for day in range(40):
        assert np.array_equal(worker.lookup(f"day/{day}").fetch(), noise(MB, day))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6373")
def test_a_hung_disk_costs_no_wait_for_each_of_its_last_copies(start, folder, tmp_path):
    cluster = start(1, copies=1, memory=64 * MB, restart_arbiter=False)
    faulty, socket = disk.Disk(tmp_path / "spill"), f"{cluster.directory}/sick.sock"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={socket}", "--copies=1"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}", "--memory=8MiB"]
    threading.Thread(target=faulty.serve, daemon=True).start()
    words += [f"--spill-directory={faulty.directory}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=faulty.enter) as sick:
        try:
            assert sick.stdout.readline()
            with moorings.connect(socket) as worker:
                for day in range(40):
                    worker.publish(f"day/{day}", worker.put(noise(MB, day)))
            cluster.arbiter.kill()
            faulty.delay_s = lambda: math.inf
            # A wait for each value on that disk would take 160 s.
            with must_not_raise(subprocess.TimeoutExpired):
                done = subprocess.run([MOORINGS, "salvage", folder, "--node", socket], timeout=20)
            assert done.returncode == 3
        finally:
            sick.kill()
            faulty.delay_s = lambda: 0


def test_a_damaged_last_copy_is_not_saved(start, connect, folder, tmp_path):
    cluster = start(
        1, copies=1, memory=16 * MB, spill_directory=tmp_path / "spill", restart_arbiter=False
    )
    worker = connect(node := cluster.nodes[0])
    worker.publish("fields", [worker.put(noise(6 * MB)) for _ in range(6)])
    cluster.arbiter.kill()
    assert disk.damage(node.pid, tmp_path / "spill", 0.1)
    assert left_out(salvage(folder, node, 3)) == ["fields"]
    with pytest.raises(moorings.NotFound):
        connect(start(1, copies=1).nodes[0]).load(folder)


def test_it_does_without_a_paused_host_and_can_run_on_an_arbiter(start, connect, folder, load):
    cluster = start(3, expel_after=60)
    worker = connect(cluster.nodes[0])
    worker.publish("sst", handle := worker.put(noise(MB, 1)))
    owner, _ = keepers(handle, cluster)
    with paused(owner.pid):
        assert owner.listen in salvage(folder, cluster.arbiter)
    assert np.array_equal(load(folder).lookup("sst").fetch(), noise(MB, 1))


def test_it_leaves_no_copy_or_holder_behind(a, cluster, folder):
    a.publish("fields", [a.put(noise(MB)) for _ in range(6)])
    stored_bytes = a.stats()["stored_bytes"]
    for index, node in enumerate(cluster.nodes):
        salvage(folder / str(index), node)
    assert a.stats()["stored_bytes"] == stored_bytes
    a.unpublish("fields")
    await_empty(a)


def test_it_takes_the_place_of_nothing(a, cluster, folder):
    a.publish("day", 1)
    a.save(folder)
    assert "new or empty directory" in salvage(folder, cluster.nodes[0], 1)
    assert sorted(os.listdir(folder)) == ["moorings.lock", "save-000001"]


def test_a_run_that_goes_on_from_it_removes_no_earlier_save(a, cluster, folder, load, tmp_path):
    a.publish("day", 1)
    a.save(earlier := tmp_path / "saves")
    salvage(folder, cluster.nodes[0])
    load(folder).save(earlier)
    assert (earlier / "save-000001").exists()


@pytest.mark.slow
def test_names_that_are_in_doubt_load_only_once_somebody_has_chosen(start, connect, folder, load):
    cluster = start(3, copies=3, restart_arbiter=False)
    here, _, doomed = cluster.nodes
    connect(here).publish("day", 1)
    cluster.arbiter.kill()
    doomed.kill()
    force_recovery(here, without=[cluster.arbiter, doomed])
    assert "names are in doubt" in salvage(folder, here, 3)
    with pytest.raises(moorings.Refused, match=in_doubt(folder).name):
        load(folder)
    assert load(in_doubt(folder)).lookup("day") == 1
    command("recover", "--accept", node=here)
    assert "in doubt" not in salvage(folder / "accepted", here)
    assert load(folder / "accepted").lookup("day") == 1


@pytest.mark.parametrize("dead", [1, 2])
def test_so_do_names_that_only_silent_hosts_may_have_changed(start, connect, folder, load, dead):
    cluster = start(4, restart_arbiter=False)
    (worker := connect(cluster.nodes[0])).publish("day", 1)
    await_stats(worker, under_replicated=0)
    assert worker.lookup("day") == 1
    cluster.arbiter.kill()
    for node in cluster.nodes[-dead:]:
        node.kill()
    said = salvage(folder, cluster.nodes[0], 3 if dead == 2 else 0)
    assert ("names are in doubt" in said) == (dead == 2)
    assert load(in_doubt(folder) if dead == 2 else folder).lookup("day") == 1


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6372")
@isolated
def test_and_a_name_that_only_silent_hosts_know_to_be_removed(start, connect, load, tmp_path):
    cluster, folder = start(2, expel_after=120, restart_arbiter=False), tmp_path / "salvaged"
    survivor, other = cluster.nodes
    (worker := connect(other)).publish("kept", 1)
    worker.publish("removed", 2)
    assert connect(survivor).published() == ["kept", "removed"]
    cut_off([survivor], [other, cluster.arbiter])
    worker.unpublish("removed", timeout=30)
    cluster.arbiter.kill()
    other.kill()
    done = command("salvage", folder, node=survivor, check=False)
    heal()  # A new cluster has the same addresses.
    if done.returncode == 0 and "removed" in load(folder).published():
        raise WrongAnswer("an ordinary save has a name whose `unpublish` had returned")
    assert "names are in doubt" in done.stdout + done.stderr


def test_beside_its_clusters_earlier_save_it_brings_back_no_removed_name(
    a, cluster, folder, load, tmp_path
):
    a.publish("day-10", 10)
    a.save(saves := tmp_path / "saves")
    a.publish("day-20", 20)
    a.unpublish("day-10")
    salvage(folder, cluster.nodes[0])
    (folder / "save-000001").rename(saves / "save-000002")
    for _ in range(2):
        assert (worker := load(saves)).published() == ["day-20"]
        worker.save(saves)
    assert sorted(it.name for it in saves.glob("save-*")) == ["save-000001", "save-000004"]


def test_beside_a_save_that_its_cluster_never_had_it_hides_nothing(
    a, start, connect, folder, load, tmp_path
):
    a.publish("mesh", 1)
    a.save(saves := tmp_path / "saves")
    connect(other := start(1, copies=1).nodes[0]).publish("day-20", 20)
    salvage(folder, other)
    (folder / "save-000001").rename(saves / "save-000002")
    assert load(saves).published() == ["day-20", "mesh"]


def freeze(node, here, meanwhile=lambda: None):
    with paused(node.pid):
        declare_dead(node.id, here)
        meanwhile()
    eventually(lambda: is_frozen(node), 20)


@pytest.mark.slow
def test_a_frozen_node_gives_its_names_as_they_were_and_the_rest_by_id(
    start, connect, folder, load, tmp_path
):
    cluster = start(3, copies=1, memory=16 * MB, spill_directory=tmp_path / "spill")
    survivor, writer = map(connect, cluster.nodes[:2])
    writer.publish("mesh", writer.put(noise(MB, 1)))
    writer.publish("state", writer.put(noise(MB, 2)))
    survivor.publish("elsewhere", survivor.put(noise(MB, 3)))
    held = [writer.put(noise(5 * MB, seed)) for seed in range(6)]
    assert writer.lookup("elsewhere")
    freeze(
        frozen := cluster.nodes[1], cluster.nodes[0], lambda: survivor.publish("state", "afresh")
    )

    assert "now counts as salvaged" in salvage(folder, frozen)
    assert (worker := load(folder)).lookup("state") == "afresh"
    for name, seed in ("mesh", 1), ("elsewhere", 3):
        assert np.array_equal(worker.lookup(name).fetch(), noise(MB, seed))
    assert worker.load(folder / "aside-000001") == ["state"]
    assert np.array_equal(worker.lookup("state").fetch(), noise(MB, 2))
    assert len(os.listdir(folder / "last-copies")) == len(held)
    for seed, handle in enumerate(held):
        found = np.fromfile(folder / "last-copies" / f"{handle.id}.bin", np.uint8)
        assert np.array_equal(found, noise(5 * MB, seed))
    os.kill(frozen.pid, signal.SIGTERM)
    eventually(lambda: not frozen.running)


@pytest.mark.slow
def test_a_member_salvages_from_a_frozen_node_which_stays_frozen(start, connect, folder, load):
    here, frozen, _ = start(3, copies=1).nodes
    (writer := connect(frozen)).publish("sst", writer.put(noise(MB, 1)))
    freeze(frozen, here)
    await_stats(connect(here), frozen=[frozen.listen])
    assert "counts as salvaged" not in (said := salvage(folder, here))
    assert f"{frozen.listen} is frozen" in said and "in doubt" not in said
    assert np.array_equal(load(folder).lookup("sst").fetch(), noise(MB, 1))
    assert_does_not_stop(frozen)


@pytest.mark.slow
def test_a_frozen_node_is_not_salvaged_while_a_last_copy_is_unwritten(
    start, connect, folder, tmp_path
):
    here, frozen, _ = start(3, copies=1, memory=16 * MB, spill_directory=tmp_path / "spill").nodes
    writer = connect(frozen)
    held = [writer.put(noise(5 * MB)) for _ in range(6)]
    freeze(frozen, here)
    words = ["prlimit", f"--fsize={MB}", MOORINGS, "salvage", "--node", frozen.address]
    assert subprocess.run([*words, tmp_path / "small"]).returncode
    assert not (tmp_path / "small" / "last-copies").exists()
    assert disk.damage(frozen.pid, tmp_path / "spill", 0.1)
    assert "does not count as salvaged" in salvage(folder, frozen, 3)
    assert 0 < len(os.listdir(folder / "last-copies")) < len(held)
    assert_does_not_stop(frozen)


def assert_does_not_stop(frozen):
    os.kill(frozen.pid, signal.SIGTERM)
    eventually(lambda: "still has what may be the last copies" in frozen.log.read_text())
    assert frozen.running and is_frozen(frozen)


# A job whose log is lost or in doubt at its end is salvaged, and its user chooses what follows.

REMOTE = "ahoy", "belay"
NEXT_DAY = """
    import moorings, numpy
    with moorings.connect() as worker:
        day = worker.lookup("ocean")[0] + 1 if worker.published("ocean") else 1
        for name in ("ocean", "ice"):
            worker.publish(name, (day, worker.put(numpy.full(1 << 15, day))))
    print(day, flush=True)
    input()
"""


def of_day(day):
    return dict.fromkeys(("ocean", "ice"), (day, {day}))


def next_job(folder):
    words = [MOORINGS, "run", "--hosts=2", "--memory=64MiB", f"--checkpoint={folder}"]
    words += python(NEXT_DAY)
    return subprocess.run(words, input="\n", text=True, capture_output=True, timeout=120)


def socket_of(node):
    return re.search(r"/\S+\.sock", " ".join(node.info["cmdline"][1:]))[0]


@contextlib.contextmanager
def second_job(where, folder, is_own_host=False):
    """Gives it once it has published, and one of its nodes."""
    assert next_job(folder).stdout == "1\n"
    (options, sockets), memory = where, f"--memory={64 * MB + os.getpid()}"
    words = *options, memory, f"--checkpoint={folder}", *python(NEXT_DAY)
    with launched(*words) as job:
        assert job.stdout.readline() == "2\n", job.stderr.read()
        everyone = all_processes("cmdline", "environ")
        nodes = [it for it in everyone if {"node", memory} <= set(it.info["cmdline"] or ())]
        if sockets:
            remote = [it for it in nodes if it.info["environ"].get("TMPDIR", "").endswith(REMOTE)]
            (own,) = set(nodes) - set(remote)
            nodes = [own, *remote]
        else:
            nodes.sort(key=socket_of)
        # Or a salvage could rightly lack the last name.
        for address in glob.glob(str(sockets[0])) if sockets else map(socket_of, nodes):
            with moorings.connect(address) as worker:
                assert worker.lookup("ice")[0] == 2
        node = nodes[0 if is_own_host else 1]
        try:
            yield job, node
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                node.kill()


def check_is_left_to_the_user(folder):
    """Gives the salvage, and the name that would keep it."""
    (salvage,) = folder.glob("salvaged-*")
    assert load_salvaged(salvage) == of_day(2)
    with pytest.raises(moorings.Refused, match=salvage.name):
        load_salvaged(folder)
    refused = next_job(folder)
    assert (refused.returncode, refused.stdout) == (125, ""), refused.stderr
    return salvage, re.search(r"rename it to (\S+)\. ", refused.stderr)[1]


@pytest.mark.slow
@pytest.mark.parametrize("is_own_host", [False, True], ids=["another host", "its own"])
def test_a_job_with_no_arbiter_and_a_silent_host_is_salvaged(where, tmp_path, is_own_host):
    folder = tmp_path / "saves"
    with second_job(where, folder, is_own_host) as (job, node):
        node.suspend()
        arbiter_of(job).kill()
        print(file=job.stdin, flush=True)
        # It may be killed from now on.
        eventually(lambda: any(folder.glob("salvaged-*")), 120)
        job.kill()
    salvage, next_save = check_is_left_to_the_user(folder)
    salvage.rename(next_save)
    assert next_job(folder).stdout == "3\n" and load_salvaged(folder) == of_day(3)


@pytest.mark.slow
def test_the_salvage_goes_if_the_host_comes_back_in_time(where, tmp_path):
    with second_job(where, folder := tmp_path / "saves") as (job, node):
        with paused(node.pid):
            arbiter_of(job).kill()
            print(file=job.stdin, flush=True)
            eventually(lambda: any(folder.glob("salvaged-*")), 120)
        errors = job.communicate(timeout=120)[1]
    assert job.returncode == 0 and load_salvaged(folder) == of_day(2), errors


@pytest.mark.slow
@pytest.mark.parametrize("is_own_host", [False, True], ids=["another host", "its own"])
def test_so_is_a_job_that_loses_a_host_with_its_arbiter(where, tmp_path, is_own_host):
    with second_job(where, folder := tmp_path / "saves", is_own_host) as (job, node):
        (arbiter := arbiter_of(job)).suspend()
        node.kill()
        arbiter.kill()
        errors = job.communicate("\n", timeout=120)[1]
    assert job.returncode == 125 and "latest changes may be missing" in errors, errors
    shutil.rmtree(check_is_left_to_the_user(folder)[0])
    assert load_salvaged(folder) == of_day(1)

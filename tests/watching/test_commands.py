"""`moorings status`, `ls` and `why`, and mistakes on the command line."""

import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

from support import MB, MOORINGS, ROOT, await_stats, command, eventually, noise
from support.faults import paused


def test_status_shows_the_cluster(cluster, a):
    handle = a.put(noise(MB))
    await_stats(a, values=1)
    status = json.loads(command("status", "--json", node=cluster.nodes[2]).stdout)
    assert status["values"] == 1 and status["stored_bytes"] >= 2 * handle.nbytes
    table = command("status", node=cluster.nodes[2]).stdout
    assert all(node.id in table for node in cluster.nodes)


@pytest.mark.parametrize("flags", [[], ["--json"]], ids=["table", "json"])
def test_ls_shows_each_value_and_the_line_that_put_it(cluster, a, b, flags):
    handles, line = [a.put(b"one"), b.put(b"two")], sys._getframe().f_lineno
    listing = command("ls", *flags, node=cluster.nodes[2]).stdout
    assert all(handle.id in listing for handle in handles)
    assert f"test_commands.py:{line}" in listing


def test_a_script_whose_path_is_not_utf_8_can_put(cluster, a):
    with eval(compile("a.put(b'one')", "oc\udce9an.py", "eval")):
        assert "an.py:1" in command("ls", node=cluster.nodes[0]).stdout


@pytest.mark.parametrize("flags", [[], ["--json"]], ids=["table", "json"])
def test_why_names_each_holder_with_its_host_and_age(cluster, connect, a, flags):
    def why():
        return command("why", handle.id, *flags, node=cluster.nodes[2]).stdout

    handle, holder = a.put(noise(MB)), connect(cluster.nodes[1], "hoarder")
    a.send("hoarder", handle)
    eventually(lambda: holder.id in why())
    assert all(word in why() for word in [a.id, "hoarder", cluster.nodes[1].id])
    assert re.search(r'\d s\b|"age_s": ?\d', why())
    holder.close()
    eventually(lambda: holder.id not in why())


def test_why_calls_no_id_freed_that_is_cut_short_or_was_never_made(cluster, a):
    def why(id):
        return command("why", id, node=cluster.nodes[2], check=False)

    handle = a.put(noise(MB))
    id = handle.id.split("-")[1]
    for length in range(1, len(id)):
        done = why(id[:length])
        assert done.returncode != 0 and "expected a whole id" in done.stderr
    group, serial = id.split(".")
    for unmade in (f"{group}.{int(serial) + 1:012}", f"v9999.{serial}"):
        assert "or there never was one" in why(unmade).stdout
    assert a.id in why(id).stdout


def test_a_missing_node_or_a_bad_value_is_explained(cluster, tmp_path):
    for words, advice in [
        (["status", "--node", tmp_path / "none.sock"], "moorings up"),
        (["why", "nonsense", "--node", cluster.nodes[0].address], "v12.345678901234"),
    ]:
        done = command(*words, check=False)
        assert done.returncode != 0 and advice in done.stderr


@pytest.mark.parametrize(
    "words, advice",
    [
        (["up", "--memory", "16000"], "give a unit"),
        (["up", "--expel-after", "30s"], "no unit"),
        (["up", "--log-directory", "/dev/null/logs"], "/dev/null/logs"),
        (["demo", "--days", "1", "--picture", "/dev/null/map.svg"], "/dev/null/map.svg"),
    ],
)
def test_a_mistaken_option_is_explained(words, advice):
    done = command(*words, check=False)
    assert done.returncode != 0 and advice in done.stderr and "Traceback" not in done.stderr


@pytest.mark.parametrize("flag", ["-f", "-v"])
def test_a_limit_that_is_too_low_for_the_store_is_named(flag):
    words = ["sh", "-c", f'ulimit {flag} 8000000 && exec "$0" up --memory 1GiB', MOORINGS]
    done = subprocess.run(words, capture_output=True, text=True, timeout=60)
    assert done.returncode != 0 and f"`ulimit {flag}` is too low" in done.stderr


def test_modules_in_the_current_directory_are_not_imported(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("moorings.py", "random.py"):
        (tmp_path / name).write_text("raise SystemExit('this is a script of the user')")
    assert "bit for bit" in command("demo", "--days", "1").stdout
    assert command("run", "--", "echo", "ran").stdout == "ran\n"


def test_a_reader_that_has_gone_is_no_error(cluster):
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing) as output:
        words = [MOORINGS, "status", "--node", cluster.nodes[0].address]
        subprocess.run(words, stdout=output, check=True, timeout=60)


def test_a_node_among_the_dead_members_of_an_old_cluster_expels_them(start, connect, tmp_path):
    cluster = start(3, log_directory=tmp_path / "old", expel_after=6)
    dead = list(cluster.nodes)
    for node in dead:
        node.kill()
    newcomer = cluster.add_node()
    advice = "3 of 4 hosts are silent"
    eventually(lambda: any(advice in log.read_text() for log in tmp_path.glob("old/*.log")))
    onlooker = connect(newcomer)
    eventually(lambda: list(onlooker.stats()["hosts"]) == [newcomer.id], 30)
    status = command("status", node=newcomer).stdout
    for node in dead:
        assert f"moorings expel {node.id} --dead" in status
        command("expel", node.id, "--dead", node=newcomer)
    cluster.add_node()
    assert connect(newcomer).put(b"saved").fetch() == b"saved"
    assert "expel" not in command("status", node=newcomer).stdout.replace("expelled", "")


@pytest.mark.parametrize("place", ["where pip installed from", "above the package"])
def test_the_checker_is_not_taken_from_a_place_that_may_be_another_users(tmp_path, place):
    import_path = tmp_path / "shared" / "packages"
    shutil.copytree(ROOT / "python" / "moorings", import_path / "moorings")
    (import_path / "numpy").symlink_to(numpy.__path__[0])
    (record := import_path / "moorings-0.dist-info").mkdir()
    wheel = tmp_path / "moorings.whl"
    (record / "direct_url.json").write_text(json.dumps({"url": wheel.as_uri()}))
    root = import_path.parent if place == "above the package" else wheel
    (planted := root / "testing" / "check" / "moorings_check").mkdir(parents=True)
    (planted / "__main__.py").write_text("print('planted')")
    # With -S, nothing that `make build` has put on the path is seen.
    words = [sys.executable, "-S", "-m", "moorings.check"]
    done = subprocess.run(words, cwd=import_path, capture_output=True, text=True)
    assert not done.stdout and "`pip install ./testing/check`" in done.stderr


@pytest.mark.slow
def test_why_warns_of_silent_holders_of_a_value_that_is_unavailable(start, connect):
    cluster = start(2, copies=1)
    handle = connect(cluster.nodes[0]).put(bytes(100_000))
    with paused(cluster.nodes[0].pid):
        why = command("why", handle.id, node=cluster.nodes[1]).stdout
    assert "is unavailable" in why and "it may have more holders" in why


def test_a_list_of_streams_that_is_cut_says_so_and_has_the_one_that_is_held_up(cluster, a):
    for index in range(5):
        a.writer(f"member/{index}", cursors=[str(it) for it in range(4000)]).close()
    out = a.writer("ocean", keep=1, cursors=["zarr"])
    out.append(0)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(out.append, 1)
        try:
            eventually(lambda: a.stats()["streams"]["ocean"]["held_up_by"], 60)
            stats = a.stats()
            assert (len(stats["streams"]), stats["streams_not_shown"]) == (4, 2)
            for verb in "status", "ls":
                shown = command(verb, node=cluster.nodes[0]).stdout
                assert "2 more streams are not shown" in shown and 'its cursor "zarr"' in shown
        finally:
            a.reader("ocean", cursor="zarr").read().done()

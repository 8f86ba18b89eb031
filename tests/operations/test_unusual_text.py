"""Names, paths and lists as people really type them."""

import contextlib
import tempfile
from pathlib import Path

import pytest

import moorings
from support import command, demand
from support.open_bugs import must_not_raise


@pytest.mark.parametrize("hosts", ["ebb flood neap", "ebb\nflood\nneap", "ebb,flood neap"])
def test_a_host_list_with_blanks_is_read_whole_or_refused(tmp_path, hosts):
    (mpirun := tmp_path / "mpirun").write_text(f"""#!/bin/sh
        [ "$1" = --version ] && exec echo "mpirun (Open MPI) 4.1.4"
        echo "$@" >{tmp_path}/asked; exit 1
    """)
    mpirun.chmod(0o755)
    done = command("run", f"--host-list={hosts}", f"--launcher={mpirun}", "true", check=False)
    if (asked := tmp_path / "asked").exists():
        assert "ebb" in asked.read_text()
        demand("neap" in asked.read_text(), asked.read_text())
    else:
        assert "hosts" in done.stderr


def test_why_escapes_a_workers_name(cluster, connect):
    with contextlib.suppress(moorings.Refused):
        handle = connect(cluster.nodes[0], "rank-0\x1b[2J\nopen ticket").put(bytes(100_000))
        said = command("why", handle.id, node=cluster.nodes[0]).stdout
        demand("\x1b" not in said and "\nopen ticket" not in said, repr(said))


def test_a_cluster_starts_though_tmpdir_is_long_only_in_bytes(start, connect, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/tmp") as parent:
        (folder := Path(parent, "расчёты_модели_океана_для_северной_атлантики")).mkdir()
        monkeypatch.setattr(tempfile, "tempdir", str(folder))
        with must_not_raise(moorings.Refused), start(2) as cluster:
            assert connect(cluster.nodes[0]).put(b"tide").fetch() == b"tide"

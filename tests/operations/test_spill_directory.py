"""What else happens on the disk that a node spills to."""

import contextlib
import shutil
import tempfile
import time
from pathlib import Path

import pytest

import moorings
from support import MB
from support.network import isolated, shell

EXPEL_AFTER = 3


def small_disk(path):
    path.mkdir()
    shell(f"mount -t tmpfs -o size=8m none {path}")
    return path


def fill_with_values(worker):
    """They take one block each."""
    held = []
    with contextlib.suppress(moorings.StoreFull):
        while True:
            held.append(worker.put(bytes(4000), timeout=1))
    return held


def use_a_full_disk(monkeypatch, has_another_writer):
    disk = small_disk(Path("/run/disk"))
    monkeypatch.setattr(tempfile, "tempdir", str(disk))
    settings = {"memory": 4 * MB, "carry_limit": 0, "expel_after": EXPEL_AFTER}
    with moorings.LocalCluster(1, copies=1, spill_directory=disk, **settings) as cluster:
        worker = moorings.connect(cluster.nodes[0].address)
        held = fill_with_values(worker)
        assert MB // 4 < shutil.disk_usage(disk).free < MB
        if has_another_writer:
            with open(disk / "output", "wb", buffering=0) as output:
                for _ in range(300):
                    with contextlib.suppress(OSError):
                        output.write(bytes(4096))
                    time.sleep(0.001)
        time.sleep(EXPEL_AFTER + 1)
        assert held[-1].fetch(timeout=3) == bytes(4000)
        with pytest.raises(moorings.StoreFull, match="No space left"):
            worker.put(bytes(MB), timeout=1)


@isolated
def test_spilling_leaves_room_for_other_files_on_the_same_disk(tmp_path, monkeypatch):
    use_a_full_disk(monkeypatch, has_another_writer=False)


@isolated
def test_a_local_cluster_goes_on_though_another_program_fills_its_disk(tmp_path, monkeypatch):
    use_a_full_disk(monkeypatch, has_another_writer=True)


def test_a_directory_that_was_tidied_away_is_made_again(start, connect, tmp_path):
    directory = tmp_path / "job" / "spill"
    worker = connect(start(1, copies=1, memory=4 * MB, spill_directory=directory).nodes[0])
    directory.rmdir()
    directory.parent.rmdir()
    held = [worker.put(bytes([index]) * MB, timeout=5) for index in range(12)]
    assert all(handle.fetch() == bytes([index]) * MB for index, handle in enumerate(held))


def test_a_directory_that_was_named_by_a_link_is_made_again(start, connect, tmp_path):
    directory, link = tmp_path / "spill", tmp_path / "link"
    directory.mkdir()
    link.symlink_to(directory)
    worker = connect(start(1, copies=1, memory=4 * MB, spill_directory=link).nodes[0])
    directory.rmdir()
    held = [worker.put(bytes([index]) * MB, timeout=5) for index in range(12)]
    assert all(handle.fetch() == bytes([index]) * MB for index, handle in enumerate(held))


@isolated
def test_no_directory_is_made_on_the_disk_beneath_one_that_was_unmounted(tmp_path):
    directory = small_disk(tmp_path / "disk") / "spill"
    with moorings.LocalCluster(1, copies=1, memory=4 * MB, spill_directory=directory) as cluster:
        shell(f"umount {directory.parent}")
        worker = moorings.connect(cluster.nodes[0].address)
        with pytest.raises(moorings.StoreFull, match="No such file"):
            _held = [worker.put(bytes(MB), timeout=1) for _ in range(12)]
        assert not directory.exists()

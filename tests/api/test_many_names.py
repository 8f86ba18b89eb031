"""No number of published names loses a value or a checkpoint."""

import os
import subprocess
import sys

import pytest

from support import MOORINGS, demand
from support.toolchain import PROGRAMS

pytestmark = pytest.mark.slow

PUBLISH = [sys.executable, PROGRAMS / "publish_names.py"]


def test_the_next_job_has_every_name_that_was_confirmed(tmp_path, monkeypatch):
    def job(count):
        run = [MOORINGS, "run", "--hosts=1", "--memory=256MiB", f"--checkpoint={tmp_path}/saves"]
        done = subprocess.run([*run, "--", *PUBLISH, str(count)], stdout=subprocess.PIPE)
        return map(int, done.stdout.split())

    monkeypatch.setenv("MOORINGS_SAVE_PATIENCE", "0")
    _, confirmed = job(50_001)
    found, _ = job(0)
    demand(found == confirmed, f"{found} of {confirmed} names are left")


def test_listing_over_64_mib_of_names_does_not_expel_the_caller(start, connect):
    (node,) = start(1, copies=1, memory="1500MiB").nodes
    subprocess.run(
        [*PUBLISH, "285000"], env=os.environ | {"MOORINGS_NODE": node.address}, check=True
    )
    worker = connect(node)
    handle = worker.put(b"tide")
    assert len(worker.published()) == 285_000
    assert handle.fetch() == b"tide"

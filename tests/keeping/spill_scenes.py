"""Clusters that spill, on sound disks and on faulty ones."""

import pytest

from support import MB
from support.faults import Saved

MEMORY = 16 * MB


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "not yet made"


@pytest.fixture
def spilling(start, directory):
    return lambda hosts, **settings: start(
        hosts, memory=MEMORY, spill_directory=directory, **settings
    )


def put_many(worker, nbytes=3 * MEMORY, each=MB + 1234):
    return [Saved.put(worker, each) for _ in range(nbytes // each)]


def push_to_disk(*workers, memory=MEMORY):
    """Asks for all of each host's memory, and gives it back."""
    for worker in workers:
        worker.create(memory - MB // 2, "u1")

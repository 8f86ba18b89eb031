"""C and Fortran workers on every host stream values to each other, and one host has faults."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

import moorings
from moorings_check import machine
from moorings_check.cluster import Cluster
from moorings_check.plan import Plan
from moorings_check.record import Clock, Fault
from support import MB, MOORINGS, ROOT, await_empty, eventually
from support.toolchain import PROGRAMS

pytestmark = pytest.mark.slow

HOSTS, VICTIM, SECONDS = 4, 3, 110
FAULTS = [
    Fault("cut", 2, 10, [VICTIM], arbiter=True, reset=True),
    Fault("cut", 16, 24, [VICTIM], one_way="in"),
    Fault("cut", 32, 72, [VICTIM], arbiter=True),  # expels it
    Fault("kill-node", 92, 96, [VICTIM]),  # and so does this
]
# As in moorings.h. For a comparison, anything but OK is wrong bytes.
OK, EXPELLED, UNAVAILABLE, NOT_SAVED, PEER_GONE, TIMEOUT = 0, 1, 3, 4, 9, 10
WAITS = {UNAVAILABLE, TIMEOUT}
MUST_WORK = ["connect", "put", "send", "dumps", "recv", "loads", "fetch", "compare", "kept", "done"]


class Streams(Cluster):
    """The check's cluster, proxies and faults, with other programs as its load."""

    def run_load(self, host):
        environment = os.environ | {"MOORINGS_NODE": self.address(host)}
        seconds = round(self.plan.stop - self.clock.now())
        ranks = []
        for rank, program in enumerate(sys.argv[2:], 2 * host):
            with open(self.folder / f"{rank}.out", "w") as output:
                words = [program, *map(str, (rank, 2 * HOSTS, seconds))]
                options = {"stdin": subprocess.PIPE, "stdout": output, "env": environment}
                ranks.append(subprocess.Popen(words, preexec_fn=machine.die_with_parent, **options))
        eventually(lambda: all(outcomes(self.folder, r)["done", OK] for r in range(2 * HOSTS)), 200)
        with moorings.connect(self.address(host)) as worker:
            await_empty(worker)
        # The ranks end with this process, and must not until every host has looked.
        (self.folder / f"{host}.empty").touch()
        eventually(lambda: len(list(self.folder.glob("*.empty"))) == HOSTS, 30)


def outcomes(folder, rank):
    path = folder / f"{rank}.out"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return Counter((call, int(status)) for call, status in map(str.split, lines))


def may_fail_with(call, on_victim):
    to_victim = {*WAITS, PEER_GONE} if call in ("send", "dumps", "cancel") else set()
    if on_victim and call not in ("compare", "kept"):
        return {*to_victim, *WAITS, EXPELLED, *([NOT_SAVED] if call == "put" else [])}
    return to_victim


def test_they_get_right_bytes_or_the_right_error_through_partitions_and_losses(tools, tmp_path):
    for name in ("c", "fortran", "record"):
        (tmp_path / name).mkdir()
    programs = [
        tools.compile_c(PROGRAMS / "stream.c", tmp_path / "c"),
        tools.compile_fortran(PROGRAMS / "stream.f90", tmp_path / "fortran"),
    ]
    record = tmp_path / "record"
    tools.run(sys.executable, "-m", __name__, record, *programs, cwd=ROOT / "tests")
    assert len(list(record.glob("*.empty"))) == HOSTS
    for rank in range(2 * HOSTS):
        seen, on_victim = outcomes(record, rank), rank // 2 == VICTIM
        print(rank, dict(seen))
        assert all(seen[call, OK] for call in MUST_WORK)
        assert seen["connect", OK] == seen["kept", OK] == (3 if on_victim else 1)
        assert bool(seen.pop(("old", EXPELLED), 0)) == on_victim
        for call, status in seen:
            assert call != "old" and status in {OK, *may_fail_with(call, on_victim)}
    assert not any("panicked" in log.read_text() for log in record.glob("*.log"))


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    plan = Plan(0, HOSTS, 0, 0, 0, 0, 0, begin=0, stop=SECONDS, faults=FAULTS)
    Streams(plan, folder, Clock.of(folder), str(MOORINGS), 512 * MB, True, None).run()

"""A job that its batch system ends is saved, whichever signal that uses, and whoever gets it."""

import contextlib
import os
import pty
import select
import signal
import subprocess
import sys
import time

import psutil
import pytest

from support import MOORINGS, eventually
from support.checkpointed_jobs import at_terminal, saved_day

from .test_run import HOSTS, launched, python
from .test_run import hosts as hosts

MODEL = """
    import os, signal, sys, time, moorings, numpy
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGURG, lambda *_: sys.exit(99))
    worker = moorings.connect()
    worker.publish("ocean", (7, [worker.put(numpy.full(1 << 17, 7))]))
    print(os.getpid(), flush=True)
    while True:
        time.sleep(0.02)
"""
SEQUENCES = {
    "LSF's run limit": ["USR2", "INT", "TERM"],
    "LSF's limit on CPU time": ["XCPU", "INT", "TERM"],
    "LSF's limit on swap": ["QUIT", "INT", "TERM"],
    "LSF's bkill": ["INT", "TERM"],
    "LSF's -wa URG": ["URG"],
    "PBS's qdel": ["TERM"],
    "Flux's time limit": ["ALRM"],
    "a closed terminal": ["HUP"],
    "Slurm's --signal=34": ["RTMIN"],
}


@contextlib.contextmanager
def job(folder, *words, **options):
    """Gives the launcher and the model."""
    with launched("--memory=64MiB", f"--checkpoint={folder}", *words, **options) as launcher:
        assert (pid := launcher.stdout.readline()), launcher.stderr.read()
        yield launcher, psutil.Process(int(pid))


def signal_all(find, names):
    """The later signals come during the save."""
    for name in names:
        for process in find():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.Signals[f"SIG{name}"])
        time.sleep(0.03)


def family(launcher):
    return [*(top := psutil.Process(launcher.pid)).children(recursive=True), top]


@pytest.mark.parametrize("sequence", SEQUENCES)
def test_signals_to_every_process_end_in_a_save(tmp_path, sequence):
    with job(tmp_path / "saves", "--hosts=2", *python(MODEL), cwd=tmp_path) as (launcher, _):
        signal_all(lambda: family(launcher), SEQUENCES[sequence])
        said = launcher.communicate(timeout=60)[1]
    assert "saved 1 name" in said and saved_day(tmp_path / "saves") == 7, said


def test_so_do_they_on_hosts_that_mpirun_has_reached(tmp_path, hosts):
    base, folder = hosts[-1].parent, tmp_path / "saves"
    # The last of the hosts is this one.
    where = ["--host-list", f"{HOSTS[0]},{HOSTS[1]},localhost", *hosts[2:]]

    def everyone():
        """What mpirun starts on other hosts is no descendant of it."""
        folders = {str(base / host) for host in HOSTS}
        found = psutil.process_iter(["environ"])
        remote = [it for it in found if (it.info["environ"] or {}).get("TMPDIR") in folders]
        return [*remote, *family(launcher)]

    with job(folder, *where, *python(MODEL), cwd=tmp_path) as (launcher, _):
        signal_all(everyone, ["USR2", "XCPU", "QUIT", "INT", "TERM"])
        said = launcher.communicate(timeout=60)[1]
    assert "has stopped" not in said and saved_day(folder) == 7, said


@pytest.mark.parametrize(
    "number, in_a_script, is_saved",
    [
        (signal.SIGTERM, False, True),
        (signal.SIGXCPU, True, True),
        (signal.SIGSEGV, False, False),
        (signal.SIGKILL, False, False),
        # As from its own watchdog.
        (signal.SIGALRM, False, False),
        (signal.SIGRTMIN, False, False),
        # As srun ends the ranks beside one that has crashed.
        (signal.SIGTERM, True, False),
    ],
)
def test_a_signal_to_the_model_alone_is_saved_unless_it_may_be_a_crash(
    tmp_path, number, in_a_script, is_saved
):
    words = ["sh", "-c", '"$@"; exit $?', "sh"] * in_a_script + python(MODEL)
    with job(tmp_path / "saves", "--hosts=2", *words, cwd=tmp_path) as (launcher, model):
        model.send_signal(number)
        assert launcher.wait(60) == 128 + number
    assert any(tmp_path.glob("saves/save-*")) == is_saved


def test_a_stray_sigurg_neither_ends_a_job_nor_has_its_crash_saved(tmp_path):
    words = "--memory=64MiB", "--hosts=2", f"--checkpoint={tmp_path}"
    with launched(
        *words, *python(MODEL.replace("lambda *_: sys.exit(99)", "signal.SIG_DFL"))
    ) as it:
        while not select.select([it.stdout], [], [], 0.005)[0]:
            it.send_signal(signal.SIGURG)
        assert (pid := it.stdout.readline()), it.stderr.read()
        signal_all(lambda: family(it), ["URG"])
        time.sleep(3)
        os.kill(int(pid), signal.SIGKILL)
        assert it.wait(60) == 128 + signal.SIGKILL
    assert not any(tmp_path.glob("save-*"))


def test_ctrl_c_at_a_terminal_saves_nothing(tmp_path):
    keyboard, terminal = pty.openpty()
    words = [*at_terminal(terminal), MOORINGS, "run", f"--checkpoint={tmp_path}", *python(MODEL)]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as launcher:
        assert launcher.stdout.readline()
        os.write(keyboard, b"\x03")
        assert launcher.wait(60) == 128 + signal.SIGINT
    os.close(keyboard)
    os.close(terminal)
    assert not any(tmp_path.glob("save-*"))


def test_a_start_that_hangs_can_be_ended(tmp_path):
    (srun := tmp_path / "srun").write_text(
        f"#!/bin/sh\n[ $1 = --version ] || {{ : >{tmp_path}/begun; exec sleep 3; }}"
    )
    srun.chmod(0o755)
    words = f"--launcher={srun}", f"--checkpoint={tmp_path}/saves", sys.executable
    with launched(*words, env=os.environ | {"SLURM_JOB_NUM_NODES": "2"}) as launcher:
        eventually((tmp_path / "begun").exists)
        launcher.terminate()
        assert launcher.wait(60) == 128 + signal.SIGTERM

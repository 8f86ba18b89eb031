"""A warning reaches the model once, even through a script. Only one from outside is a warning."""

import contextlib
import os
import signal
import subprocess
import time

import psutil
import pytest

from launching.test_run import python
from support import MOORINGS, SETTLE_SECONDS, eventually
from support.checkpointed_jobs import SteeredJob, saved_day
from support.faults import paused
from support.toolchain import PROGRAMS, need


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "disk" / "saves"


def kill_each(launcher, number):
    """As a batch system does. The launcher is stopped meanwhile, since this machine may be busy."""
    everyone = [top := psutil.Process(launcher), *top.children(recursive=True)]
    top.suspend()
    for process in everyone:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)
    top.resume()


SENDERS = {"the launcher": os.kill, "its group": os.killpg, "each process": kill_each}
SCRIPTS = {"in the launcher's group": 'exec "$@"', "in its own": 'exec setsid "$@"'}


@pytest.mark.parametrize("model", SCRIPTS)
@pytest.mark.parametrize("whom", SENDERS)
def test_a_signal_reaches_the_command_once(folder, whom, model):
    with SteeredJob(folder, SCRIPTS[model], hosts=1) as job:
        for _ in range(3):
            job.warn(signal.SIGUSR1, SENDERS[whom])
            # The launcher deals with signals in turn, so a second SIGUSR1 would come first.
            job.warn(signal.SIGTERM)
        job.end()


def test_a_suspension_after_a_sigterm_is_no_signal(folder):
    with SteeredJob(folder, hosts=1) as job:
        for day in range(5):
            job.warn()
            with paused(job.pid):
                time.sleep(0.3)  # Longer than the launcher now waits for a signal.
            job.publish(day)
        job.end()


SCRIPTS_THAT_END = {
    "dies": '"$@"; echo never',
    "has another inside": """bash -c '"$@"; echo never' - "$@"; echo never""",
}


@pytest.mark.parametrize("script", SCRIPTS_THAT_END)
@pytest.mark.parametrize("whom", SENDERS)
def test_a_model_whose_script_dies_is_saved_at_once_and_again_at_its_end(folder, whom, script):
    with SteeredJob(folder, SCRIPTS_THAT_END[script]) as job:
        job.publish(1)
        job.warn(signal.SIGUSR1, SENDERS[whom])
        job.await_saying("saved 1 name")
        job.publish(2)
        job.end(128 + signal.SIGUSR1)
        assert job.stdout.read() == ""
    assert saved_day(folder) == 2


def test_a_warning_that_a_script_has_passed_on_is_not_repeated(folder):
    with SteeredJob(folder, """trap 'kill -USR1 $!' USR1; "$@" <&0 & wait""") as job:
        job.publish(1)
        job.warn(signal.SIGUSR1)
        job.await_saying("saved 1 name")
        job.publish(2)
        job.end(128 + signal.SIGUSR1)
        assert job.stdout.read() == ""
    assert saved_day(folder) == 2


def test_a_model_does_not_get_a_warning_that_its_script_has_dealt_with(folder):
    script = """trap 'echo SIGUSR2' USR2; "$@" <&0 & wait; wait"""
    with SteeredJob(folder, script) as job:
        job.warn(signal.SIGUSR2)
        job.publish(1)
        job.warn(signal.SIGTERM)
        job.await_saying("saved 1 name")
        job.publish(2)
        job.end(128 + signal.SIGTERM)
    assert saved_day(folder) == 2


def test_a_model_that_outlives_its_script_is_waited_for_only_so_long(folder):
    with SteeredJob(folder, SCRIPTS_THAT_END["dies"], MOORINGS_SAVE_PATIENCE="1") as job:
        job.publish(1)
        job.warn(signal.SIGUSR1)
        assert job.wait(60) == 128 + signal.SIGUSR1
    assert saved_day(folder) == 1 and "still running" in job.said()


@pytest.mark.parametrize("plot", ["sleep 600", "(trap '' USR1; exec sleep 600)"])
@pytest.mark.parametrize("is_warned", [False, True])
def test_an_idle_process_that_the_command_leaves_holds_no_job_up(folder, plot, is_warned):
    with SteeredJob(folder, f'{plot} & exec "$@"', hosts=1) as job:
        job.publish(1)
        if is_warned:
            job.warn(signal.SIGUSR1)
        job.end()
    assert saved_day(folder) == 1


@pytest.mark.slow
def test_a_plot_with_a_handler_is_told_in_the_end(folder):
    plot = """bash -c 'trap "exit" USR1; : >"$0"; while :; do sleep 0.1; done' """
    ready = folder.parent.with_name("plot")
    with SteeredJob(folder, f'{plot} {ready} & exec "$@"', hosts=1) as job:
        eventually(ready.exists, 60)
        job.publish(1)
        job.warn(signal.SIGUSR1)
        job.end()
    assert saved_day(folder) == 1


def test_what_takes_a_models_output_is_warned_only_after_it(folder):
    with SteeredJob(folder, '"$@" | tee /dev/null') as job:
        job.warn(signal.SIGUSR1)
        job.publish(1)
        job.end(128 + signal.SIGUSR1)
    assert saved_day(folder) == 1


def test_a_filter_may_finish_what_it_has_read(folder, tmp_path):
    last_work = f"import sys, time; sys.stdin.read(); time.sleep(1); open('{tmp_path}/whole', 'w')"
    with SteeredJob(folder, f'exec "$@" 3> >(exec "$1" -c "{last_work}")', hosts=1) as job:
        job.publish(1)
        job.warn(signal.SIGUSR1)
        job.end()
    assert (tmp_path / "whole").exists()


ARCHIVER = """
import os, signal, sys, time, moorings
signal.signal(signal.SIGUSR1, lambda *_: None)
worker = moorings.connect()
open(sys.argv[1] + "/ready", "w")
while not os.path.exists(sys.argv[1] + "/due"):
    time.sleep(0.05)
worker.publish("archived", 1)
os.remove(sys.argv[1] + "/ready")
"""


def test_a_survivors_end_does_not_cost_the_save_of_a_command_that_succeeded(folder, tmp_path):
    need("cc")
    (tmp_path / "archiver.py").write_text(ARCHIVER)
    (hold := tmp_path / "hold").touch()
    build = ["cc", "-shared", "-fPIC", PROGRAMS / "held_manifest.c", "-o", tmp_path / "held.so"]
    subprocess.run(build, check=True)
    script = f'"$1" {tmp_path}/archiver.py {tmp_path} & exec "$@"'
    with SteeredJob(folder, script, LD_PRELOAD=f"{tmp_path}/held.so", HOLD=str(hold)) as job:
        eventually((tmp_path / "ready").exists, 60)
        job.publish(1)
        job.warn(signal.SIGUSR1)
        job.stdin.close()
        eventually(lambda: any(folder.glob("partial-*/manifest.json")), 60, job.said)
        (tmp_path / "due").touch()
        eventually(lambda: not (tmp_path / "ready").exists(), 60)
        time.sleep(SETTLE_SECONDS)
        hold.unlink()
        assert job.wait(120) == 0
    assert "saved 1 name" in job.said() and "saved 2 names" in job.said(), job.said()


def test_an_alarm_that_the_batch_script_set_is_a_warning(folder, tmp_path):
    alarm = f'(until [ -e {tmp_path}/due ]; do sleep 0.1; done; kill -USR1 $$) & exec "$@"'
    with SteeredJob(folder, SCRIPTS_THAT_END["dies"], before=["bash", "-c", alarm, "-"]) as job:
        job.publish(1)
        (tmp_path / "due").touch()
        eventually(lambda: "processes of its own" in job.said() or job.poll(), 60)
        job.end(128 + signal.SIGUSR1)
    assert saved_day(folder) == 1


CRASH = """
    import os, sys, moorings, numpy
    worker = moorings.connect()
    worker.publish("ocean", (2, [worker.put(numpy.full(9, 2))]))
    os._exit(int(sys.argv[1]))
"""


@pytest.mark.parametrize(
    "script, error, code",
    [('exec "$@"', 408, 408 % 256), ("""trap 'kill 0' EXIT; "$@" """, 1, 128 + signal.SIGTERM)],
    ids=["a failed check of Intel Fortran's", "a script that clears up"],
)
def test_a_crash_that_looks_like_a_warning_is_set_aside(folder, script, error, code):
    with SteeredJob(folder) as first:
        first.publish(1)
        first.end()
    words = [MOORINGS, "run", "--memory=64MiB", f"--checkpoint={folder}", "--", "bash", "-c"]
    words += [script, "-", *python(CRASH), str(error)]
    done = subprocess.run(words, capture_output=True, text=True, start_new_session=True, timeout=90)
    assert done.returncode == code and saved_day(folder) == 1, done.stderr
    aside, next_save = folder / "aside-000001", folder / "save-000002"
    assert f"in {aside}" in done.stderr and f"rename that to {next_save}" in done.stderr
    aside.rename(next_save)
    assert saved_day(folder) == 2

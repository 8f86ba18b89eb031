"""A worker that runs is not silent, even if the thread that sends its heartbeat never does."""

import signal
import time

import pytest

from support import MB, leave_out, script

EXPEL_AFTER = 3
# The kernel freezes that thread as surely as a bound SCHED_FIFO thread starves it, but this needs
# no right to real time, and takes no core from the other tests.
FREEZER = """
    import ctypes, os, pathlib, sys
    GO_ON, SEIZE, INTERRUPT, ALL, POLLS = 7, 0x4206, 0x4207, 0x40000000, ("7", "73", "219", "271")
    ptrace, tasks = ctypes.CDLL(None).ptrace, pathlib.Path(f"/proc/{sys.argv[1]}/task").iterdir()
    (task,) = (it for it in tasks if (it / "comm").read_text() == "moorings-beat\\n")
    assert ptrace(SEIZE, beat := int(task.name), None, None) == 0
    # It must be asleep, and so hold no lock.
    while ptrace(INTERRUPT, beat, None, None) == 0 and os.waitpid(beat, ALL):
        if (task / "syscall").read_text().split()[0] in POLLS:
            break
        ptrace(GO_ON, beat, None, None)
    print("frozen", flush=True)
    sys.stdin.read()
"""
RANK = f"""
    import ctypes, select, sys, time, moorings
    ctypes.CDLL(None).prctl(0x59616D61, ctypes.c_ulong(-1), 0, 0, 0)  # Yama lets anyone trace it.
    handle = moorings.connect(sys.argv[1]).put(bytes({MB}))
    time.sleep(0.2)
    print(flush=True)
    while not select.select([0], [], [], 0.001)[0]:
        sum(range(1000))
    try:
        print(len(handle.fetch(timeout=20)), flush=True)
    except moorings.Expelled:
        print("expelled", flush=True)
"""


@pytest.mark.parametrize("is_stopped, said", [(False, MB), (True, "expelled")])
def test_a_worker_with_no_heartbeat_is_expelled_only_if_it_is_stopped(start, is_stopped, said):
    cluster = start(1, copies=1, expel_after=EXPEL_AFTER)
    with script(RANK, cluster.nodes[0].address) as rank:
        assert rank.stdout.readline()
        with script(FREEZER, rank.pid) as freezer:
            if not freezer.stdout.readline():
                leave_out("needs ptrace")
            time.sleep(EXPEL_AFTER + 1)
            if is_stopped:
                rank.send_signal(signal.SIGSTOP)
                time.sleep(EXPEL_AFTER + 1)
                rank.send_signal(signal.SIGCONT)
            print(file=rank.stdin, flush=True)
            assert rank.stdout.readline() == f"{said}\n"

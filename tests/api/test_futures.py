"""The threads that complete futures, and any others that are at work when a program ends."""

import threading

import pytest

from support import script


def test_a_callback_may_wait_for_another_future(a, b):
    results, has_ended = [], threading.Event()

    def restart(_):
        results.append(a.put_async(b"state").result(20).fetch_async().result(20))
        has_ended.set()

    a.watch(b).add_done_callback(restart)
    b.close()
    assert has_ended.wait(15) and results == [b"state"]


PROGRAM = """
    import sys, threading, time, moorings
    worker, has_begun = moorings.connect(sys.argv[1]), threading.Event()

    def stay_busy(*_):
        has_begun.set()
        while True:
            time.sleep(0.001)

    class SlowToLoad:
        def __reduce__(self):
            return stay_busy, ()

    class SlowToSave:
        __reduce__ = stay_busy

    class SlowToEnd:
        def __del__(self, sleep=time.sleep):
            sleep(0.2)

    def in_thread(call, *arguments):
        threading.Thread(target=call, args=arguments, daemon=True).start()

    # It is freed while the interpreter ends, by when the other thread has wanted the GIL.
    sys.modules["slow"] = SlowToEnd()
    exec(sys.argv[2])
    has_begun.wait()
"""

WORK = {
    "future": "worker.put(SlowToLoad()).fetch_async()",
    "callback": "w = moorings.connect(sys.argv[1]); "
    "worker.watch(w).add_done_callback(stay_busy); w.close()",
    "fetch": "in_thread(worker.put(SlowToLoad()).fetch)",
    "recv": "worker.send(worker, SlowToLoad()); in_thread(worker.recv)",
    "send": "in_thread(worker.send, worker, [SlowToSave()])",
}


@pytest.mark.parametrize("work", WORK)
def test_a_program_ends_well_while_a_call_runs_python_on_another_thread(cluster, work):
    with script(PROGRAM, cluster.nodes[0].address, WORK[work]) as program:
        assert program.wait(30) == 0

"""beside.py SECONDS WORKERS NAME=PYTHON_FOLDER[,NODE_PROGRAM]...: builds of the library side by side, on the same cores.

Each worker holds 3,000 handles, and passes on 200 a second as it wakes. It prints the CPU of a handoff.
"""

import collections, gc, os, random, subprocess, sys, time

if sys.argv[1] != "--one":
    seconds, workers, *variants = sys.argv[1:]
    start = time.monotonic() + 4 + 3 * len(variants)
    runs = []
    for variant in variants:
        name, _, rest = variant.partition("=")
        folder, _, program = rest.partition(",")
        env = os.environ | {"PYTHONPATH": folder, "VARIANT": name, "PROGRAM": program}
        if "ahead" in name:
            env["AHEAD"] = "" if name == "ahead" else "malloc memmove __errno_location pthread_mutex_lock __tls_get_addr PyEval_RestoreThread _PyRuntime _PyEval_EvalFrameDefault PyObject_Malloc PyTuple_New PyFloat_FromDouble PyLong_FromLong PyList_New PyType_GetSlot PyTuple_Type PyType_IsSubtype"
        runs.append(subprocess.Popen([sys.executable, __file__, "--one", seconds, workers, str(start)], env=env, stdout=subprocess.PIPE, text=True))
    for run in runs:
        print(run.communicate()[0], end="")
    sys.exit()

from multiprocessing import Pipe
import numpy as np
import moorings

seconds, workers, start = float(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
variant = os.environ["VARIANT"]
if "direct" in variant:
    for name in "send", "recv_many":
        setattr(moorings.Worker, name, getattr(moorings._native.Worker, name))


def play(address, pipe):
    w = moorings.connect(address)
    pipe.send(w.id)
    ids = pipe.recv()
    h = w.put(np.zeros(10000))
    held = collections.deque()
    for i in range(3000):
        w.send(ids[i % len(ids)], (h, 377 + i, 12345 + i, 0.02, 1234567, 100000, 500, False))
        held.append(w.recv().body)
    time.sleep(max(0, start - 1 - time.monotonic()))
    sent, began, choose, now = 0, time.monotonic() + random.random() / 200, random.random, time.monotonic
    marks = []
    for end in start + 1, start + 1 + seconds:
        while (t := now()) < end:
            while sent < (t - began) * 200:
                body = held.popleft()
                w.send(ids[int(choose() * len(ids))], body)
                body[0].drop()
                sent += 1
            try:
                for m in w.recv_many(256, timeout=0.02):
                    held.append(m.body)
            except moorings.Timeout:
                pass
        marks.append((time.thread_time(), time.process_time(), sent, int(open("/proc/thread-self/schedstat").read().split()[2])))
    pipe.send(np.subtract(*marks[::-1]))
    pipe.recv()


if os.environ["PROGRAM"]:
    os.environ["MOORINGS_BINARY"] = os.environ["PROGRAM"]
with moorings.LocalCluster(1, memory="256MB", copies=1) as cluster:
    pipes = []
    gc.freeze()
    for i in range(workers):
        ours, theirs = Pipe()
        if not os.fork():
            try:
                play(cluster.nodes[0].address, theirs)
            except BaseException:
                import traceback
                traceback.print_exc()
            os._exit(0)
        theirs.close()
        pipes.append(ours)
    ids = [p.recv() for p in pipes]
    for i, p in enumerate(pipes):
        p.send(ids[i + 1:] + ids[:i])
    main, whole, sent, runs = sum(p.recv() for p in pipes)
    for p in pipes:
        p.send(None)
    print(f"{variant:12} main {main / sent * 1e6:.1f} us, others {(whole - main) / sent * 1e6:.1f}, runs {runs / sent:.3f}, {sent / seconds:.0f}/s")

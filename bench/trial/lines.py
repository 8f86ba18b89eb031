"""lines.py SOCKET: handoffs with cold caches, to be run under callgrind with --collect-atstart=no --toggle-collect=builtin_exec."""
import os, sys, time, numpy as np, moorings

if len(sys.argv) == 2:
    w = moorings.connect(sys.argv[1], name="feeder")
    h = w.put(np.zeros(100000))
    while True:
        m = w.recv()
        if m.body is None:
            continue
        time.sleep(0.02)
        w.send(m.sender, (h, 377, 12345, 0.02, 1234567, 100000, 500, False))
else:
    w = moorings.connect(sys.argv[1])
    w.send("feeder", 1)
    m = w.recv(); to = m.sender; held = [m.body]
    w.send(to, m.body)
    a = bytearray(3 << 20); b = bytes(3 << 20)
    def rounds(n):
        for i in range(n):
            a[:] = b
            for m in w.recv_many(256, timeout=5.0):
                held.append(m.body)
            body = held.pop(0)
            w.send(to, body)
            body[0].drop()
    rounds(30)
    import functools
    functools.reduce(lambda a, b: rounds(100), [1, 2])
    os._exit(0)

"""account.py OUT BENCH-ARGUMENTS: each kind of thread's CPU and runs, and then a profile, of any build."""

import collections, glob, os, subprocess, sys, time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "workloads"))
from moorings_bench import run, __main__ as m

OUT = sys.argv.pop(1)
if mixed := os.environ.get("MIXED"):  # The nodes take these programs in turn.
    import re
    from moorings._launch import _local_node

    _local_node.executable = lambda: mixed.split()[int(("0" + "".join(re.findall(r"\d", Path(sys._getframe(1).f_locals["self"].address).name)))) % 2]


def threads(groups):
    c = collections.defaultdict(collections.Counter)
    for group, pids in groups.items():
        for p in pids:
            for t in glob.glob(f"/proc/{p}/task/*"):
                try:
                    a = [int(x) for x in open(t + "/schedstat").read().split()]
                    s = open(t + "/stat").read()
                except OSError:
                    continue
                name, rest = s[s.index("(") + 1 :].rsplit(") ", 1)
                rest = rest.split()
                name = "main" if t.endswith(f"/{p}") else name.rstrip("0123456789-")
                c[group + ":" + name].update(run=a[0], wait=a[1], n=a[2], flt=int(rest[7]))
    return time.monotonic(), c


observe = run.Run.observe


def observing(self, origin):
    groups = {"n": [n.pid for n in self.stage.local_hosts.values()], "w": list(self.crew.pids.values())}
    if mixed:
        for p in groups.pop("n"):
            groups.setdefault("n:" + os.readlink(f"/proc/{p}/exe").split("/")[-4], []).append(p)
        print("n:", {k: len(v) for k, v in groups.items()}, flush=True)
    if not (pid := os.fork()):
        try:
            os.setsid()
            until = lambda at: time.sleep(max(0, origin + at - time.monotonic()))
            until(0)
            t0, a = threads(groups)
            until(self.options.duration - (0.5 if OUT == '-' else 4))
            t1, b = threads(groups)
            t = t1 - t0
            for k in sorted(b, key=lambda k: a[k]["run"] - b[k]["run"])[:6]:
                d = {x: (b[k][x] - a[k][x]) / t for x in b[k]}
                print(k, f"{d['run']/1e9:.3f}c wait {d['wait']/1e9:.1f} runs {d['n']:.0f} flt {d['flt']:.0f}", flush=True)
            open(OUT + ".pids" if OUT != "-" else os.devnull, "w").write(",".join(map(str, groups["w"])))
            cpus = ",".join(map(str, os.sched_getaffinity(0)))
            if OUT != "-":
                subprocess.run(f"perf record -q -C {cpus} -F {os.environ.get('HZ', 1000)} {os.environ.get('G', '')} -o {OUT} sleep 3", shell=True)
        except BaseException as e:
            print("account:", repr(e), flush=True)
        os._exit(0)
    found = observe(self, origin)
    os.waitpid(pid, 0)
    return found


run.Run.observe = observing
m.main()

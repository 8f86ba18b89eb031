"""ab.py WAY,WAY:variant+variant,... [flags]: variants take turns in one run."""
import runpy, sys, os, mmap
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__))+"/../workloads")
from moorings_bench import bound as b
src=open(b.__file__).read().replace("ways[turn]","ways[turn.split(':')[0]]").replace("            before = spent_s()","            hook(stage, name)\n            before = spent_s()").replace("        way.exchange(part)\n","        way.exchange(part)\n        if MODE[8] and (part.takes is not None or MODE[8] > 1 and part.gives is not None): handover()\n").replace("        for _ in range(SLICES):","        if MODE[9]: sleep(max(0, began + 0.012 - monotonic()))\n        for _ in range(SLICES):").replace("for key in ways[STORE]","for key in ways[WAYS[-1]]")
exec(compile(src,b.__file__,"exec"),b.__dict__)
b.SLICES, b.STEP_S, b.WAYS, b.ROUNDS = 20, 0.02, sys.argv[1].split(","), int(os.environ.get("ROUNDS",5))
b.await_memory = lambda *a: {}
b.merge_gates = lambda g: dict(passed=True, after_s=0, values_left=0, largest_store_bytes=0)
b.say=lambda *a:print('with store',file=sys.stderr,flush=True) if os.environ.get('TRACE') else None
fd=os.memfd_create("sw"); os.ftruncate(fd,4096); sw=mmap.mmap(fd,4096); os.environ["X_LIVE"]=f"/proc/{os.getpid()}/fd/{fd}"
import time
b.MODE,b.sleep=sw,time.sleep
def handover():
    for _ in range(8):
        t=time.monotonic(); os.sched_yield()
        if time.monotonic()-t<15e-6: break
b.handover=handover
def hook(stage,name):
    v=name.partition(":")[2].split("+")
    bits=sum(1<<int(x) for x in v if x.isdigit()); sw[:8]=bits.to_bytes(8,"little"); sw[8]=("yield" in v)+2*("yall" in v); sw[9]="sleep" in v
    if "fifo" in sys.argv[1]:
      for node in stage.local_hosts.values():
        for t in os.listdir(f"/proc/{node.pid}/task"):
            c=open(f"/proc/{node.pid}/task/{t}/comm").read().strip()
            on="fifo" in v and c in("moorings","transport") or "fifoloop" in v and c=="moorings"
            if on: os.sched_setscheduler(int(t),os.SCHED_FIFO,os.sched_param(2 if c=="moorings" else 1))
            elif os.sched_getscheduler(int(t)): 
                os.sched_setscheduler(int(t),os.SCHED_OTHER,os.sched_param(0))
import ctypes,struct,multiprocessing
libc=ctypes.CDLL(None)
def attr(t,policy,ns): assert libc.syscall(314,t,struct.pack("IIQiIQQQ",48,policy,0,0,0,ns,0,0),0)==0
def hook2(stage,name):
    hook(stage,name); v=name.partition(":")[2].split("+")
    nodes=[n.pid for n in stage.local_hosts.values()]
    if "batch" in sys.argv[1]:
        for c in open(f"/proc/self/task/{os.getpid()}/children").read().split():
            if len(os.sched_getaffinity(int(c)))==1: attr(int(c),3 if "batch" in v else 0,0)
    if "slice" in sys.argv[1]:
        ns=[int(x[5:])*1000 for x in v if x.startswith("slice")] or [500000]
        for p in nodes:
            for t in os.listdir(f"/proc/{p}/task"): attr(int(t),0,ns[0])
    if "pin" in sys.argv[1]:
        for h,p in enumerate(nodes):
            cs=b.cores_of_hosts(len(nodes))[h]; k=0
            for t in sorted(map(int,os.listdir(f"/proc/{p}/task"))):
                if open(f"/proc/{p}/task/{t}/comm").read().strip()=="transport":
                    os.sched_setaffinity(t,[cs[k%len(cs)]] if "pin" in v else cs); k+=1
import subprocess
nud=[]
def hook3(stage,name):
    hook2(stage,name); v=name.partition(":")[2].split("+")
    while nud: p=nud.pop(); p.kill(); p.wait()
    for x in v:
        if x.startswith("nudge"): nud.append(subprocess.Popen([os.path.dirname(os.path.abspath(__file__))+"/nudge",x[5:]]))
b.hook=hook3
def table(r):
    def legs(w):
        L=r['legs_ms'][w]; return " ".join(f"{k[:5]} {v['all'][0]:.2f}/{v['a quarter'][0]:.2f}" for k,v in L.items() if k in("saved","checked"))
    return "\n".join(f"{w[-14:]:14} p50 {r['exchange_ms'][w]['p50']:.2f} p99 {r['exchange_ms'][w]['p99']:5.2f} slo {r['mean_slowest_ms'][w]:.2f} ({r['slowest_ms'][w]['p50']:.2f}) lost {r['mean_lost_ms'][w]:5.2f} ({r['lost_ms'][w]['p50']:.2f}) cpu {r['node_cpu_ms'][w]:.2f} st {100*r['shares'][w]['stolen']:.1f}" for w in b.WAYS)
b.table = table
import numpy as np
_f=b._figures
def figs(turns,untimed,spent):
    if os.environ.get("DUMP"):
        for t in turns: print(" ".join("%.1f"%(1e3*x) for x in t[0,:,untimed:,3].max(axis=0)[::2]),"|"," ".join("%.1f"%(1e3*x) for x in t[0,:,untimed:,3].max(axis=0)[1::2]))
        print()
    return _f(turns,untimed,spent)
b._figures=figs
_t=b.take_steps
def ts(place,*a):
    r=_t(place,*a)
    if os.environ.get("TRACE"): np.save(f"steps{place}.npy",np.array(r))
    return r
b.take_steps=ts
sys.argv = ["bench", "bound", "--duration", "2.5", "--warm-up", "0.1", *sys.argv[2:]]
runpy.run_module("moorings_bench", run_name="__main__")

"""counts, with a different variant in each 1.5 s of one run. Usage: trials.py VARIANT,... FLAGS"""
import ctypes, glob, os, struct, sys, time, collections
import numpy as np
from moorings_bench import run, __main__ as cli
from moorings_bench.stage import busy_seconds, cpu_seconds
from moorings_bench.timing import sleep_until
V=sys.argv.pop(1).split(','); P=1.5
SW=['noreuse','upkeep','oldwaker','nospin','writeall']
fd=os.open('/tmp/handoff-switches',os.O_RDWR|os.O_CREAT); os.pwrite(fd,bytes(4096),0)
libc=ctypes.CDLL(None); cpu=collections.defaultdict(list); order=[]
def turn(tids,us,policy=0):
    for t in tids: libc.syscall(314,t,struct.pack('IIQiIQQQ',48,policy,0,0,0,us*1000,0,0),0)
def counters():
    tcp=[l.split() for l in open('/proc/net/snmp') if l.startswith('Tcp')]
    return int(dict(zip(*tcp))['OutSegs']),next(int(l.split()[1]) for l in open('/proc/stat') if l.startswith('ctxt'))
def observe(self,origin):
    loops=[n.pid for n in self.stage.healthy_nodes().values()]
    rest=[t for p in loops for t in map(int,os.listdir(f'/proc/{p}/task')) if t!=p]
    look=lambda:np.array([time.monotonic(),busy_seconds(),sum(map(cpu_seconds,loops)),sum(int(open(f'/proc/{p}/schedstat').read().split()[0]) for p in loops)/1e9,*counters()])
    last=None
    for i in range(int(self.options.duration/P)):
        if i==len(order): order.extend(np.random.permutation(V))
        sleep_until(origin+i*P); v=order[i].split('+')
        os.pwrite(fd,bytes(s in v for s in SW),0)
        t=(100 if 'loop100' in v else 0 if 'looplong' in v else 500, 100 if 'rest100' in v else 500)
        if t!=last: turn(loops,t[0]); turn(rest,t[1]); last=t
        sleep_until(origin+i*P+.1); a=look(); sleep_until(origin+i*P+P-.03); d=look()-a; cpu[order[i]].append(d[1:]/d[0])
    return []
def figures(options,stage,r):
    for v in V:
        w=lambda es,k:np.percentile([e.seconds*1e3 for e in es if e.exchange.kind==k and 0<=e.exchange.start<len(order)*P and .2<e.exchange.start%P<P-.06 and order[int(e.exchange.start/P)]==v],[50,90,99]).round(1)
        c=np.mean(cpu[v],0)
        print(f"{v:24} {w(r.exchanges,'direct')} relayed {w(r.exchanges,'three relays')} floor {w(r.loaded_floor,'direct')[0]} cores {c[0]:.1f} nodes {c[1]:.1f} loops {c[2]:.1f} ksegs {c[3]/1e3:.0f} kcs {c[4]/1e3:.0f}")
    print(stage.machines[0]['cpu'],'handoff',np.percentile(r.handoff_waits_s,[50,99])*1e3); sys.exit(0)
run.Run.observe=observe; run.Run.await_memory=lambda *_:{}; cli.figures=figures
cli.main()

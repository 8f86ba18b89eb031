import sys,time,multiprocessing,numpy as np,moorings
from payload import Payload, offsets
now=time.monotonic
def consume(size,offs,address):
    p=Payload(1,size)
    with moorings.connect(address,name="consumer") as w:
        w.send("producer","r")
        for o in offs:
            with w.recv(timeout=30).body as h:
                a=now(); x=h.fetch(); b=now(); x.view(np.uint64).sum(); c=now(); x.view(np.uint64).sum(); d=now()
                p.check(x.view(np.uint8),o,size); del x
            w.send("producer",(a,b,c,d))
def run(size,fused,n):
    offs=list(offsets(np.random.default_rng(1),n)); p=Payload(1,size); rows=[]
    with moorings.LocalCluster(4,memory=8<<30) as cl, moorings.connect(cl.nodes[0].address,name="producer") as w:
        o=multiprocessing.get_context("spawn").Process(target=consume,args=(size,offs,cl.nodes[2].address));o.start();w.recv(timeout=30)
        for f in offs:
            x=p.array(f,size);t=now()
            if fused: h=w.put_async(x,to="consumer");u=now();w.send("consumer",h);del h
            else:
                with w.put(x) as h: u=now();w.send("consumer",h)
            a,b,c,d=w.recv(timeout=30).body; rows.append((u-t,a-u,b-a,c-b,d-c,c-t,t))
        o.join()
    r=np.array(rows[4:])*1e3
    print(size>>20,"fused" if fused else "plain","put,hand,fetch,sum,resum,total",np.median(r,0)[:6].round(2),"quarters",[float(np.median(q[:,5]).round(1)) for q in np.array_split(r,4)],"t",round(rows[-5][6],6),flush=True)
if __name__=="__main__":
    for s in sys.argv[1:]: run(int(s[1:])<<20,s[0]=="f",min(2048//int(s[1:]),300)+4)

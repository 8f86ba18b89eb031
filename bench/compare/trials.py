"""Plain and fused medians under each timing switch."""
import os, sys
from statistics import median
from launch import network, run_pair
prefix, _ = network()
def one(system, mb):
    _, w = run_pair(prefix, sys.executable, system, size=mb << 20, store_bytes=8 << 30, rested=0, back_to_back=min(2048 // mb, 128))
    return f"{median(w['back to back']):.2f}"
print("socket", *(one("sockets", mb) for mb in (5, 16, 40)))
for trial in sys.argv[1:]:
    os.environ["TRIAL"] = trial
    print(trial, *(one(s, mb) for mb in (5, 16, 40) for s in ("moorings", "fused")), flush=True)

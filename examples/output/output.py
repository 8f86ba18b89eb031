"""One output rank. It writes its rows of each day to Zarr, and may be killed at any line."""

import os
import sys

import numpy as np
import zarr
from ocean import NX, NY, NZ, OUTPUT_RANKS

import moorings


def main(store: str, rank: int) -> None:
    name, rows = f"zarr-{rank}", slice(NY * rank // OUTPUT_RANKS, NY * (rank + 1) // OUTPUT_RANKS)
    temp, sst, mean = (zarr.open_array(store, path=it) for it in ("temp", "sst", "mean"))
    with (
        moorings.connect(name=name, replace=True) as worker,
        worker.reader("ocean", cursor=name) as reader,
    ):
        days, total = reader.state or (0, np.zeros((NZ, rows.stop - rows.start, NX)))
        for item in reader:
            assert item.step
            today = item.body["temp"][:, rows]
            # A day that is written twice is the same both times, and the state counts it once.
            temp[item.step - 1, :, rows] = today
            sst[item.step - 1, rows] = item.body["sst"][rows]
            days, total = days + 1, total + today
            item.done(state=(days, total))
            # In one write, so that the ranks' lines don't mingle.
            os.write(1, f"{name} in process {os.getpid()} has done day {item.step}\n".encode())
        mean[:, rows] = total / days


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))

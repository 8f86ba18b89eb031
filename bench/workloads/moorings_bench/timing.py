"""Open-loop schedules, and the percentiles of the waits that they lead to."""

import math
import time
from collections.abc import Iterable

import numpy as np

PERCENTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1.0}


def starts(rng: np.random.Generator, rate: float, begin: float, end: float) -> list[float]:
    """One start at a random moment of each 1/rate seconds: irregular, but at exactly the rate."""
    count = round(rate * (end - begin))
    if count == 0:
        return []
    return (begin + (np.arange(count) + rng.random(count)) * (end - begin) / count).tolist()


def sleep_until(moment: float) -> None:
    if (wait := moment - time.monotonic()) > 0:
        time.sleep(wait)


def summarise(waits_s: Iterable[float]) -> dict:
    """Nearest-rank percentiles in milliseconds. A wait that never ended is infinite."""
    ordered = sorted(waits_s)
    summary: dict = {"count": len(ordered), "unfinished": ordered.count(math.inf)}
    for name, share in PERCENTILES.items():
        rank = math.ceil(share * len(ordered)) - 1
        summary[name] = round(ordered[rank] * 1e3, 4) if ordered else math.nan
    return summary


def for_json(value):
    """JSON has no infinity: it becomes the string "inf", and a missing figure becomes null."""
    if isinstance(value, dict):
        return {key: for_json(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [for_json(item) for item in value]
    if isinstance(value, float) and not math.isfinite(value):
        return None if math.isnan(value) else "inf"
    return value

"""The judge compares events of different machines that are a millisecond apart."""

import itertools
import random

from moorings_check.clocks import align


def test_clocks_that_differ_and_drift_agree_once_aligned():
    rng, start = random.Random(1), 1.8e9
    errors = {"a": (0.0, 0.0), "b": (0.08, 30e-6), "c": (-3600.0, -20e-6)}

    def reading(name: str, seconds: float) -> float:
        offset_s, drift = errors[name]
        return start + offset_s + seconds * (1 + drift)

    messages = []
    for seconds, (one, other) in itertools.product(range(800), itertools.permutations(errors, 2)):
        stalled = one == "b" and 100 < seconds < 150
        took_s = 0.0005 + rng.expovariate(1000) + 5 * stalled
        messages.append((one, other, reading(one, seconds), reading(other, seconds + took_s)))
    corrections = align(list(errors), messages)
    for seconds in (0, 400, 800):
        times = [reading(n, seconds) + corrections[n].at(reading(n, seconds)) for n in errors]
        assert max(times) - min(times) < 0.0005


def test_clocks_agree_where_each_pair_has_few_messages_and_some_take_seconds():
    rng, start = random.Random(1), 1.8e9
    zero = {str(machine): start + rng.uniform(-30, 30) for machine in range(256)}
    messages = []
    for _ in range(14_000):
        (one, other), seconds = rng.sample(list(zero), 2), rng.uniform(0, 75)
        took_s = 0.0005 + rng.expovariate(1000) + rng.uniform(0, 5) * (rng.random() < 0.05)
        messages.append((one, other, zero[one] + seconds, zero[other] + seconds + took_s))
    corrections = align(list(zero), messages)
    for seconds in (0, 75):
        times = [at + seconds + corrections[n].at(at + seconds) for n, at in zero.items()]
        assert max(times) - min(times) < 0.02

"""Who gives to whom in each step of `bound`. Rank `i` is on host `i % hosts`."""

from typing import NamedTuple

import numpy as np

from .payload import offsets

# With more, a rank's sockets would each be used too seldom to stay warm, which is no floor.
PATTERNS = 12

Pattern = list[int]  # Each rank's consumer.


class Part(NamedTuple):
    """One rank's in one step. A value is named by its offset in the payload."""

    pattern: int
    consumer: int
    gives: int | None
    takes: int | None
    backs_up: bool


def draw_pattern(rng: np.random.Generator, ranks: int, hosts: int) -> Pattern:
    """Every rank is the consumer of one rank, which is on another host unless there is only one."""
    consumers = [(rank + 1) % ranks for rank in range(ranks)]
    for a, b in rng.integers(ranks, size=(20 * ranks, 2)).tolist():
        if (consumers[a] - b) % hosts and (consumers[b] - a) % hosts:
            consumers[a], consumers[b] = consumers[b], consumers[a]
    return consumers


def draw_step(rng: np.random.Generator, patterns: list[Pattern], is_full: bool) -> list[Part]:
    """Each rank's part. Unless the step is full, only a quarter of the ranks give."""
    pattern = int(rng.integers(len(patterns)))
    consumers = patterns[pattern]
    ranks = len(consumers)
    givers = rng.permutation(ranks)[: ranks if is_full else max(ranks // 4, 1)].tolist()
    given = dict(zip(givers, offsets(rng, len(givers)), strict=True))
    taken = {consumers[rank]: offset for rank, offset in given.items()}
    return [
        Part(pattern, consumer, given.get(rank), taken.get(rank), (rank - 1) % ranks in given)
        for rank, consumer in enumerate(consumers)
    ]

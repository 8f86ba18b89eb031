"""Each workload's workers and timed exchanges, from the options and the seed."""

from argparse import Namespace
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from . import ensemble, full, plan
from .counts import CountsPlayer, Load
from .keeping import KeepingPlayer
from .player import Player
from .relay import NativeRelayPlayer, RelayPlayer

GRACE_S = 1.0  # The load outlasts the last timed start by this much.


class Workload(NamedTuple):
    workers: int
    exchanges: list[plan.Exchange]
    player: Callable[..., Player | ensemble.Member]
    load: Load | None = None
    name_of: Callable[[int], str | None] = lambda _worker: None


def _counts(options: Namespace, hosts: int, span: tuple, rng) -> Workload:
    load = Load(options, hosts, (span[0], span[1] + GRACE_S), rng)
    exchanges = plan.one_megabyte(rng, options.exchanges, span, options.workers, hosts)
    return Workload(options.workers, exchanges, partial(CountsPlayer, load=load), load)


def _ensemble(options: Namespace, hosts: int, span: tuple, rng) -> Workload:
    keep_seconds = options.handles / options.rate
    experiment = ensemble.Experiment(
        workers=options.workers,
        nodes=hosts,
        seed=options.seed,
        handoff_rate=options.rate,
        put_rate=options.puts,
        keep_seconds=keep_seconds,
        news_seconds=options.values / options.puts - keep_seconds,
    )
    exchanges = ensemble.draw_exchanges(experiment, rng, 2 * options.exchanges, *span)
    member = partial(ensemble.Member, experiment=experiment)
    return Workload(options.workers, exchanges, member, name_of=ensemble.name_of)


def _bytes(options: Namespace, hosts: int, span: tuple, rng) -> Workload:
    sizes = [size for size in plan.BYTES_SIZES if size <= options.largest]
    exchanges = plan.real_sizes(rng, options.bytes_per_s, sizes, span, hosts)
    player = partial(KeepingPlayer, keep_s=options.keep) if options.keep else Player
    return Workload(2 * len(sizes) * hosts, exchanges, player)


def _full(options: Namespace, hosts: int, span: tuple, rng) -> Workload:
    exchanges = full.draw(options, hosts, span, rng)
    player = partial(full.HoldingPlayer, drops=full.drops(exchanges, hosts, options.memory))
    return Workload(full.WORKERS_OF_A_HOST * hosts, exchanges, player)


def _steps(options: Namespace, hosts: int, span: tuple, rng) -> Workload:
    exchanges = plan.steps(rng, options.period, options.size, span, options.workers)
    return Workload(options.workers, exchanges, Player)


def _relay(options: Namespace, hosts: int, span: tuple, rng) -> Workload:
    exchanges = plan.one_megabyte(rng, options.exchanges, span, options.workers, hosts)
    kind = NativeRelayPlayer if options.native else RelayPlayer
    player = partial(kind, chains=options.chains, seed=options.seed)
    return Workload(options.workers, exchanges, player)


def draw(options: Namespace, hosts: int, rng) -> Workload:
    make = {
        "counts": _counts,
        "ensemble": _ensemble,
        "bytes": _bytes,
        "full": _full,
        "steps": _steps,
        "relay": _relay,
    }[options.workload]
    return make(options, hosts, (-options.warm_up, options.duration), rng)

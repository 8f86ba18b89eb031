"""Calls in great numbers harm neither the process nor its memory."""

import gc
import weakref

import pytest

from support import demand
from support.open_bugs import demand_soon, run_apart


@pytest.mark.slow
def test_40_000_awaited_calls_each_return_or_raise_unavailable(start):
    source = """
        import asyncio, os, sys, moorings.aio
        os.environ["RUST_BACKTRACE"] = "0"

        async def main():
            maker, taker = [await moorings.aio.connect(address) for address in sys.argv[1:]]
            await maker.send(taker, [await maker.put(b"%8d" % n) for n in range(1000)])
            handles = (await taker.recv()).body
            print("begun")
            for call in lambda n: maker.put(bytes(800)), lambda n: taker.fetch(handles[n % 1000]):
                for it in await asyncio.gather(*map(call, range(40_000)), return_exceptions=True):
                    assert isinstance(it, moorings.Unavailable) or not isinstance(it, BaseException)
            await maker.put(b"still usable")

        asyncio.run(main())
    """
    nodes = start(3, memory="256MiB").nodes[:2]
    code, said = run_apart(source, *(node.address for node in nodes), seconds=30)
    assert "begun" in said
    demand(code == 0, f"the process ended with {code}")


def test_watches_that_are_cancelled_and_forgotten_do_not_pile_up(a, b):
    futures = weakref.WeakSet()
    for _ in range(1000):
        futures.add(future := a.watch(b.id))
        future.cancel()
    demand_soon(lambda: gc.collect() >= 0 and len(futures) < 10, 3, "the futures are still kept")

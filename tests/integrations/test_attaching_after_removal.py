"""Bug 3963: `attach` after the scheduler's plugin was removed."""

from support import demand
from support.open_bugs import run_apart


def test_dask_works_after_the_plugin_is_removed_and_attached_again(a):
    source = """
        import os, sys, moorings.dask
        from distributed import Client

        os.environ["MOORINGS_NODE"] = sys.argv[1]
        with Client(n_workers=1, processes=False, dashboard_address="127.0.0.1:0") as client:
            moorings.dask.attach(client)
            client.run(os.getpid)
            client.unregister_scheduler_plugin("moorings")
            try:
                moorings.dask.attach(client)
                client.run(os.getpid)
            except TypeError:
                os._exit(7)
    """
    code = run_apart(source, a.address)[0]
    assert code in (0, 7)
    demand(not code, "a broadcast raised TypeError")


def test_values_are_held_and_freed_across_a_removal(a):
    source = """
        import gc, os, sys, time, numpy as np, moorings.dask
        from distributed import Client, wait

        def make():
            return moorings.current_worker().put(np.ones(20_000))

        def total(handle):
            return handle.fetch().sum()

        def await_values(count):
            deadline = time.monotonic() + 15
            while (left := worker.stats()["values"]) != count:
                assert time.monotonic() < deadline, left
                gc.collect()
                time.sleep(0.1)

        os.environ["MOORINGS_NODE"] = sys.argv[1]
        worker = moorings.connect()
        with Client(n_workers=1, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
            moorings.dask.attach(client)
            kept, dropped = [client.submit(make, pure=False) for _ in range(2)]
            scattered = client.scatter([make(), make()], hash=False)
            wait([kept, dropped])
            client.unregister_scheduler_plugin("moorings")
            del dropped, scattered[0]
            client.cluster.scale(2)
            client.wait_for_workers(2)
            await_values(2)

            moorings.dask.attach(client)
            assert [*map(total, client.run(make).values())] == [20_000] * 2
            for address in client.nthreads():
                arguments = [kept, *scattered, make()]
                sums = client.map(total, arguments, workers=[address], pure=False)
                assert client.gather(sums) == [20_000] * 3
            del kept, scattered, arguments, sums
            await_values(0)
    """
    assert run_apart(source, a.address)[0] == 0

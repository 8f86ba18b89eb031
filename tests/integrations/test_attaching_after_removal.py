"""Bug 3963: `attach` after the scheduler's plugin was removed."""

import pytest

from support import WrongAnswer, demand
from support.open_bugs import run_apart


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3963")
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

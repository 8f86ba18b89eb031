"""A timeout that is longer than `expel_after` is still waited out."""

import time
from concurrent.futures import ThreadPoolExecutor


def test_watch_waits_for_a_name_for_as_long_as_its_timeout(start, connect):
    nodes = start(2, expel_after=5).nodes
    with ThreadPoolExecutor(1) as pool:
        watching = pool.submit(connect(nodes[0]).watch, "member", timeout=60)
        time.sleep(8)
        member = connect(nodes[1], "member")
        death = watching.result()
    member.close()
    assert death.result(10) == member.id

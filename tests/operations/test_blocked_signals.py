"""Hosts that are added by a program which blocks signals, as one that uses `sigwait` must."""

import psutil

from support import is_gone, script

SERVICE = """
    import signal, sys, moorings
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with moorings.LocalCluster(1, join=sys.argv[1], secret_file=sys.argv[2]) as added:
        print(added.nodes[0].pid)
        signal.sigwait([signal.SIGTERM])
"""


def test_added_hosts_close_though_their_program_blocks_sigterm(cluster):
    with script(SERVICE, cluster.join, cluster.secret_file) as service:
        added = psutil.Process(int(service.stdout.readline()))
        try:
            service.terminate()
            assert service.wait(10) == 0
        finally:
            if not is_gone(added.pid):
                added.kill()

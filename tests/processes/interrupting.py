"""Signals that come at a chosen moment of a call."""

import os
import signal
import threading

import pytest

from support.faults import pause

VALUE = b"x" * 100_000


class Stop(Exception):
    pass


@pytest.fixture
def raising_handler():
    def handler(*_):
        raise Stop

    previous = signal.signal(signal.SIGUSR1, handler)
    yield
    signal.signal(signal.SIGUSR1, previous)
    Hook.actions.clear()


def interrupt(call, answer):
    """Signals a call that waits, and at once lets it have what it waits for."""

    def meddle():
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        answer()

    meddler = threading.Timer(0.02, meddle)
    with pytest.raises(Stop):
        meddler.start()
        call()
    meddler.join()


def interrupt_at(node, call):
    pause(node.pid)
    interrupt(call, lambda: os.kill(node.pid, signal.SIGCONT))


def signal_now(*_):
    signal.raise_signal(signal.SIGUSR1)


class Hook:
    """As it is unpickled, it does the next of the actions, if there is one."""

    actions = []

    def __init__(self, handle=None):
        self.handle = handle

    def __setstate__(self, state):
        self.handle = state["handle"]
        if self.actions:
            self.actions.pop(0)(self.handle)


def drop_and_signal(handle):
    handle.drop()
    signal_now()

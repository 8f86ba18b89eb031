"""`moorings run` with a standard error that can't be written."""

import subprocess

from support import MOORINGS, demand


def test_the_exit_code_is_the_commands_though_the_log_is_full(monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    with open("/dev/full", "w") as log:
        code = subprocess.run([MOORINGS, "run", "--hosts=1", "true"], stderr=log).returncode
    demand(code == 0, code)

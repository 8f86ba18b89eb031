"""A local cluster starts in Python's temporary directory, whichever variable names it."""

import os
import tempfile

import pytest

import moorings
from support import demand


@pytest.mark.parametrize("variable", ["TMPDIR", "TEMP", "TMP"])
def test_a_cluster_starts_in_a_temporary_directory_that_is_not_sticky(monkeypatch, variable):
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)
        for name in "TMPDIR", "TEMP", "TMP":
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv(variable, folder)
        monkeypatch.setattr(tempfile, "tempdir", None)
        try:
            moorings.LocalCluster(2, memory="16MiB").close()
        except moorings.Error as error:
            demand("anyone can move" not in str(error), str(error))
            raise

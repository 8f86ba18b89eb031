"""A real Jupyter kernel, whose cells the tests run."""

import textwrap

import pytest
from jupyter_client.manager import KernelManager


@pytest.fixture
def cell(tmp_path, monkeypatch):
    """Runs a cell in a kernel, and gives the text of its result."""
    for variable in "IPYTHONDIR", "JUPYTER_DATA_DIR":
        monkeypatch.setenv(variable, str(tmp_path))
    # Over TCP, another process may take a port between its choice and the kernel's start.
    manager = KernelManager(kernel_name="python3", transport="ipc", ip=str(tmp_path / "k"))
    manager.start_kernel(cwd=tmp_path)
    client = manager.client()
    client.start_channels()
    client.wait_for_ready(timeout=60)

    def run(source, id=None):
        content = {"code": textwrap.dedent(source), "silent": False, "store_history": True}
        request = client.session.msg("execute_request", content, metadata={"cellId": id})
        client.shell_channel.send(request)
        result = None
        while True:
            message = client.get_iopub_msg(timeout=120)
            content = message["content"]
            if message["parent_header"].get("msg_id") != request["header"]["msg_id"]:
                continue
            assert message["msg_type"] != "error", "\n".join(content["traceback"])
            result = content.get("data", {}).get("text/plain", result)
            if content.get("execution_state") == "idle":
                return result

    run("import dataclasses, enum, multiprocessing, numpy as np, moorings")
    yield run
    client.stop_channels()
    manager.shutdown_kernel(now=True)

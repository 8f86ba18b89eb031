"""What differs when a program is typed in, and not run from a file."""

import sys
from importlib.machinery import SourceFileLoader, SourcelessFileLoader
from typing import Any, NamedTuple


def is_interactive() -> bool:
    """Whether the main module is one that no other process can have run."""
    names = vars(sys.modules["__main__"])
    # Python removes `__file__` after a script's last line, though threads and exit hooks go on.
    is_script = isinstance(names.get("__loader__"), SourceFileLoader | SourcelessFileLoader)
    return not (is_script or "__file__" in names) or "get_ipython" in names or hasattr(sys, "ps1")


class CellRun(NamedTuple):
    cell: str
    """Its id, which survives editing, or its text if the front end gives none."""
    number: int

    def repeats(self, earlier: "CellRun | None") -> bool:
        return earlier is not None and earlier.cell == self.cell and earlier.number != self.number


def current_run() -> CellRun | None:
    """None outside IPython and Jupyter, and in a thread or a task, which may outlast its cell."""
    shell: Any = getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()
    frame: Any = sys._getframe(1)
    while frame and frame.f_code.co_qualname != "InteractiveShell.run_code":
        frame = frame.f_back
    if shell is None or frame is None:
        return None
    metadata = getattr(shell, "parent_header", {}).get("metadata", {})
    texts = shell.history_manager.input_hist_raw
    return CellRun(metadata.get("cellId") or texts[-1], len(texts))

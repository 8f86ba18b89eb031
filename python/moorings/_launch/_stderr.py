"""What a launcher says, which must neither stop it nor change its exit code."""

import contextlib
import os


def write_line(text: str) -> None:
    """In one write, so that several hosts' lines don't mix, and with no buffer to fail at exit."""
    with contextlib.suppress(OSError):
        os.write(2, f"{text}\n".encode(errors="backslashreplace"))

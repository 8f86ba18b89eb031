"""Code in an older save names this class by this path."""

from ._launch._local_node import LocalNode

__all__ = ["LocalNode"]

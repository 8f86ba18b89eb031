"""Code in an older save names this class by this path."""

from ._launch._cluster import LocalCluster

__all__ = ["LocalCluster"]

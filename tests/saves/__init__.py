"""Saving published values to a disk, and loading them. The `version-*` folders are stored saves."""

"""Hosts that are drained or stopped."""

"""Nodes, workers and links that are killed, paused, cut off and restarted."""

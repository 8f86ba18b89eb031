"""Handles in `multiprocessing` and `concurrent.futures`."""

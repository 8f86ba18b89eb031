"""Forks, threads, signals and asyncio in a worker's process."""

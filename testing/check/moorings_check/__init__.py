"""Runs a load under faults, records what every client saw, and judges it by the five promises.

It knows only the public interface, so that it can't share a mistake with what it checks.
testing/check/README.md says how to run it and how to read its verdict.
"""

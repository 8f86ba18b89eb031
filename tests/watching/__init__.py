"""Seeing what a cluster holds."""

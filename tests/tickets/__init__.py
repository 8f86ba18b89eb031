"""Handles that travel on the user's own channel."""

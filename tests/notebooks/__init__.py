"""Jupyter, and programs that are typed in."""

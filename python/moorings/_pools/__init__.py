"""Handles in the queues, pools and executors of the standard library, whose insides it knows."""

"""Values, messages and calls, where they need Python."""

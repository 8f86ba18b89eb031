"""What programs get from the Python calls."""

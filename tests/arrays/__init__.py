"""Global arrays, and the teams of ranks that make and move them."""

"""How a value, or a part of it, reaches a worker."""

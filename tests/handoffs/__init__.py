"""How a handle passes between workers, and when its value is freed."""

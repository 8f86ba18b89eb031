"""Where values are kept: backups, repairs, memory and the spill disk."""

"""Starting nodes on this machine, and leaving nothing behind."""

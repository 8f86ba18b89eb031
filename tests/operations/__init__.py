"""Installing, starting, running and watching a cluster."""

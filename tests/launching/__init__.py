"""LocalCluster, `moorings up` and `moorings run`."""

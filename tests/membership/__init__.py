"""Who belongs to a cluster: founding it, its log, deaths and recoveries."""

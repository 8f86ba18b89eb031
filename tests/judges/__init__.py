"""`moorings check` and the audit, and that their judges notice what is wrong."""

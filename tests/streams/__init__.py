"""Steps that pass from a writer to its readers."""

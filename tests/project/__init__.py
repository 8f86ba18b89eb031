"""The documents, the demo, the benchmark and the wheel."""

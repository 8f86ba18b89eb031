"""`moorings bench`: the workloads that Moorings is judged on, each beside plain sockets.

This package uses only the public interface and relative imports, so a copy of it can drive any
build. bench/README.md says exactly what each workload does.
"""

"""The clusters, clients and fault injectors that tests and benchmarks share."""

"""Other libraries on the standard workloads, for the comparison in docs/performance.md."""

"""cotengra + numpy on the standard workloads, for docs/performance.md."""

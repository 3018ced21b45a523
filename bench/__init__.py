"""The standard workloads and the program that runs them. See README.md."""

"""A cluster on one host in which each node has its own network and its own disk."""

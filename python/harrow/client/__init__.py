"""Speaks to a cluster: connections, submissions and jobs."""

"""Checks the promises of docs/promises.md from outside, while nodes fail under load."""

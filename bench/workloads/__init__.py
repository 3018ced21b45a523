"""Generators of networks whose values are known. Nothing here imports the engine or its client."""

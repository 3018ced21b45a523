"""Many numbers from one running tensor (docs/sweeps.md)."""

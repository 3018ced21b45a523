"""Forecasts of nights on clusters that need not exist: see docs/capacity.md."""

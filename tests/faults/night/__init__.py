"""The recorder, the driver and the checker, under the `night` workload on its full cluster."""

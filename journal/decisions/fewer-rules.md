# Fewer rules in the scheduler

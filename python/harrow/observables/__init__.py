"""What is measured on a state or a circuit. Each call builds networks, and the engine runs them."""

"""What a Result is made of: its numbers, their arithmetic, and the rule that lets them out."""

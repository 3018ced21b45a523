"""Shows that the checker can fail: it must catch each build that lacks one safeguard."""

"""The results of single statements."""

"""Atomic commits, transaction ids and their verdicts."""

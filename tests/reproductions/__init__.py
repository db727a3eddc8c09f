"""Reproductions of reported bugs on real processes; see README.md."""

"""Backups, dumps, restores and upgrades."""

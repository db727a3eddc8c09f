"""Backups, restores, dumps and `tessera check`."""

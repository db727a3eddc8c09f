"""The data directories and backups of earlier releases."""

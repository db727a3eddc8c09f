"""Snapshots and SERIALIZABLE."""

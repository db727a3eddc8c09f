"""Shard moves and copies of replicas."""

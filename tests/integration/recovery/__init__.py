"""Nodes and etcd members that return empty, outdated or replaced."""

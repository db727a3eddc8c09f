"""Unique keys and foreign keys beside concurrent writes."""

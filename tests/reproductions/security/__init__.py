"""Privileges, and access without a login."""

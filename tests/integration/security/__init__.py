"""Roles, privileges and TLS."""

"""Portals, parameters and pipelines of the extended protocol."""

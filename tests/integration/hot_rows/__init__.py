"""Escrow columns and speculative increments."""

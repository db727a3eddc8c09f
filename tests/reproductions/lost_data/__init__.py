"""Acknowledged commits stay, and every verdict is true."""

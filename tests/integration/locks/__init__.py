"""Row and table locks, and results after a lock wait."""

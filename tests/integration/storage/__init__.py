"""Corrupt files, I/O errors, full disks and garbage collection."""

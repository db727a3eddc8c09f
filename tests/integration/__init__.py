"""Tests of each feature on real processes; see README.md."""

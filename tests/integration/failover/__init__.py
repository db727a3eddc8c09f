"""Statements while nodes crash, hang or are partitioned."""

"""PostgreSQL's results in one session without faults."""

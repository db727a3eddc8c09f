"""A second recorder, which runs beside faults.recorder with its own tables and history."""

"""Results beside other sessions, schema changes and skewed clocks."""

"""DDL, stored definitions, and statements beside DDL."""

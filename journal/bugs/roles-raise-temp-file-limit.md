# Every role could raise its temp_file_limit

**Found by:** a review of the documented limits.

**Symptom:** A limit that an administrator had set for a role had no force.

**Cause:** The setting had no privilege check.

**Fix:** Only a superuser changes the default of a role, or exceeds it in a session. Other roles can
still lower it.

**Cost:** None.

**Tests:** `test_role_cannot_raise_its_temp_file_limit` in tests/integration/resources/test_statement_limits.py.

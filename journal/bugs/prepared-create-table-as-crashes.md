# A prepared CREATE TABLE AS crashed its coordinator

**Found by:** the test suite. No release had it.

**Symptom:** The coordinator died at the Parse message.

**Cause:** The fix for idle statements read the size of the text through a null pointer, because the query of such
a statement was compiled without its source.

**Fix:** It has the source of its statement.

**Tests:** `test_create_table_as_takes_parameters` in tests/integration/schema_changes/test_schema_changes.py, and tests/isolation/test_lock_waits.py.

# A change of search_path gives a prepared statement 40001

**Found by:** an independent model run that tested the changes to table locks.

**How it showed:** A transaction parses a statement, sets a `search_path` under which a parameter's column has another type,
and executes the statement. Every attempt gets 40001. Release 0.2 and PostgreSQL run it.

**Cause:** `verify_parsed_types` takes any other table within the transaction of the Parse for a concurrent change.

**Fix:** That check is skipped if the session has changed its `search_path` or role since the Parse.

**Test:** `test_search_path_change_fails_prepared_statement` in
tests/integration/protocol/test_parse_messages.py.

# Deeply nested json crashed a node

**Found by:** An independent model run that tested the fixes of query results.

**Symptom:** `json_to_record` into an array column ignored `statement_timeout` for 60,000 levels, and then
overflowed the stack. A long `#>` path also ignored the timeout.

**Cause:** The fix in restore-refuses-computed-values.md removed the nesting limit of `json` input. The conversion
recursed for each level, and both functions scan the remaining text at each level.

**Fix:** The conversion checks the limit of six dimensions before it descends. Path extraction and
`json_strip_nulls` check for an interrupt at each level.

**Cost:** None.

**Tests:** tests/sql/test_deep_json.py.

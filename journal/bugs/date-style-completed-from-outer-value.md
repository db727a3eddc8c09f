# SET DateStyle takes the omitted part from another value

**Found by:** a comparison with PostgreSQL's regression files for routines.

**Symptom:** `SET DateStyle = SQL` after `SET LOCAL DateStyle = German`, or in a function with that `SET` clause, left `SQL, MDY` instead of `SQL, DMY`.

**Cause:** `SET` parsed its text twice: with the current values, and with those that outlast the transaction.

**Fix:** The second parse gets the complete text that the first has produced.

**Cost:** None.

**Tests:** `test_set_completes_date_style_from_local_value`.

# A statement called nextval or took its snapshot before it waited for LOCK TABLE

**Found by:** an independent model run that tested schema changes.

**How it showed:** `LOCK TABLE; setval` beside an `INSERT` gave two rows one serial value. `CREATE TABLE AS`
and foreign key checks missed the rows of the holder. A write that matched no row held no table lock.

**Cause:** Only queries with an early snapshot used `TargetLocks`, and only `LOCK TABLE` announced a weaker
mode.

**Fix:** Every statement that writes or locks rows passes `TargetLocks`, and all DDL that blocks writers
announces itself. Such an announcement has its own key, so readers stay on the fast path. A statement that
finds no row locks the first shard of its target, unless its transaction has written to that table or ends
with it.

**Cost:** That round trip, and an announcement for each index build or distribution of an existing table.

**Tests:** `tests/isolation/test_lock_waits.py`, and the reproductions
`insert_calls_nextval_before_table_lock`, `create_table_as_misses_rows_of_lock_holder`,
`foreign_key_check_misses_rows_of_lock_holder` and `write_by_global_key_takes_no_table_lock`.

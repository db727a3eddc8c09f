# A locking join lost a row after a lock wait

**Found by:** an independent model run that tested clients.

**Symptom:** `SELECT ... JOIN ... FOR UPDATE` returned no row when the transaction that it waited for had changed
both tables, although the condition held in every committed state. Release 0.2 has the bug too.

**Cause:** The tables are locked one after another, and each lock evaluated the whole condition. So the first
table's new version was compared with the second table's old one.

**Fix:** The coordinator evaluates a conjunct over several locked tables after the last lock. For a volatile one,
the statement [runs again](read-committed-fails-after-lock-wait.md). `UPDATE ... FROM` and `DELETE ... USING` lock
one table, and already had the results of PostgreSQL.

**Cost:** Such conjuncts are evaluated twice for each locked row.

**Tests:** `test_result_after_lock_wait` in tests/integration/locks/test_rechecks.py.

# UPDATE ... FROM skipped a row that still had a match

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** A row had several join matches, and a concurrent update invalidated only the first. `UPDATE ... FROM` and
`DELETE ... USING` then omitted the row. Release 0.2 does the same.

**Cause:** The coordinator kept one match of each row, so the worker evaluated only that one again.

**Fix:** It keeps each match with other values in the conditions on the target. The worker skips a row that the
statement has written, as PostgreSQL does.

**Cost:** A join by inequality sends all of a row's distinct matches to its shard. With millions of matches, an
independent model run measured over 20 s instead of 2 to 5 s. The usual removal of duplicates, a `DELETE` that joins
only its own table and has no `RETURNING`, sends only the [least restrictive match](self-join-delete-gives-40001.md).
PostgreSQL takes quadratic time too: on a loaded machine, `UPDATE t a ... FROM t b WHERE a.id < b.id` of 500, 1,000 and
2,000 rows took 0.09, 0.26 and 1.3 s there, and 0.3, 1.5 and 7.4 s in Tessera.

**Tests:** The `matches` cases of `test_result_after_lock_wait`.

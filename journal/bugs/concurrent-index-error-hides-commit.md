# A concurrent index operation gave 40001 after it had committed a step (K40)

**Found by:** the list of known bugs, and reproduced by an independent model run that tested that list.

**How it showed:** The retry that 40001 asks for gave 42P07.

**Cause:** The error of the last attempt of a step reached the client.

**Fix:** Such an error becomes 55000, with a hint to check `pg_index.indisvalid`. As in PostgreSQL, an invalid
index can remain.

**Cost:** None.

**Tests:** The reproduction `concurrent_index_error_hides_commit`.

# `REASSIGN OWNED` skipped two checks

**Found by:** An independent model run that compared privileges with PostgreSQL's.

**Symptom:** It transferred a schema without `CREATE` on the database, and a database without `CREATEDB`.

**Cause:** Only `ALTER ... OWNER TO` had those checks.

**Fix:** Both commands call `authorize_namespace_creation`.

**Tests:** `test_reassign_owned_skips_creation_privileges`.

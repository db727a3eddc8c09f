# INSERT on a table permitted nextval on its identity sequence

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** A role without a privilege on the sequence advanced it in any query that used a table.

**Cause:** The column's default and a client's call were the same function, so the check guessed from the statement.

**Fix:** The binder gives an identity column an overload of `nextval` that no statement can name. Only that one skips
the check.

**Tests:** The two tests of identity sequences in tests/integration/security/test_privileges.py.

# Stored expressions ran functions without EXECUTE

**Found by:** an independent model run that tested assumptions and design. The case of domains was a known issue.

**Symptom:** A role without `EXECUTE` ran a function through a new generated column, which showed its results. Indexes, checks,
column defaults, trigger conditions and domains ran it too. A variable's type needed no `USAGE` on its schema.

**Cause:** An inlined call cannot test the privilege when it runs. Only six places in the binders of writes recorded such calls, and
DDL, `CALL`, `EXECUTE` and the conversions of PL/pgSQL authorized nothing that they bound.

**Fix:** The three places that produce an inlined call record it: the call itself, the conversion to a domain, and the loading of a
stored expression. A use is now the OID of a function. Commands that evaluate what they bind use `run_binding`. Those that
only store an expression need no privilege, as in PostgreSQL.

**Cost:** A PL/pgSQL expression that casts to a domain with a function in its check runs as a statement. A write needs `EXECUTE` for the
trigger conditions of its table even if it affects no row.

**Tests:** `test_stored_expressions_need_execute`, `test_domain_check_skips_execute_privilege`.

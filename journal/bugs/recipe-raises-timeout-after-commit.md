# The retry recipe raised a lookup's error for a committed transaction

**Found by:** an independent model run that tested clients.

**Symptom:** With a role's `statement_timeout`, PgBouncer, a lost reply to `COMMIT` and an outage, `run_exactly_once` raised 57014
although the payment had committed. That error means "not committed", so a caller could pay twice.

**Cause:** The recipe treated errors of `tessera_resolve_xact` like those of the transaction.

**Fix:** It repeats the lookup after errors of the classes 53 and 57, and raises `RuntimeError` with the id after other
permanent ones. It also resolves the id after every `FATAL` reply to `COMMIT`. Applications that have copied the recipe must update it.

**Tests:** `test_recipe_raises_timeout_after_commit` and `test_recipe_reports_id_of_refused_lookup`.

# BETWEEN gave a parameter two types

**Found by:** an independent model run that tested clients and connectors.

**How it showed:** `paid_at BETWEEN $1 AND $1 + interval '1 day'` could not be prepared.

**Cause:** Both bounds were bound before the first comparison had determined the type.

**Fix:** Each operand is bound at its first use.

**Cost:** None.

**Tests:** tests/sql/cases/mixed_type_results.sql and `test_between_repeats_untyped_parameter`.

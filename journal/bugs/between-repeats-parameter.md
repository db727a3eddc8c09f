# BETWEEN refuses a parameter that is in both bounds

**Found by** an independent model run that tested clients and connectors.

**Symptom.** `paid_at BETWEEN $1 AND $1 + interval '1 day'` gives 42P08 for an untyped parameter. PostgreSQL 15
returns the rows.

**Cause.** `bind_between` binds the upper bound before the first comparison has determined the type of the parameter.

**Fix.** [A later entry](between-repeats-untyped-parameter.md) has it.

**Test.** `test_between_repeats_untyped_parameter`.

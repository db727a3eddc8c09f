# A parameter declared as an enum became text

**Found by:** an independent model run that tested clients and connectors.

**How it showed:** `low < high` was false for two such parameters.

**Cause:** Parse discarded the OID, and inferred the type from the context.

**Fix:** If inference fails or gives another type, the compiler finds the enum by its OID and plans again.

**Cost:** Such a Parse reads the database's catalog unless its plan is cached.

**Tests:** `test_declared_enum_parameter_becomes_text` and `test_declared_enum_parameter_accepts_new_label`.

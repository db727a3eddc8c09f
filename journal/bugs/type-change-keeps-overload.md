# ALTER COLUMN TYPE ignores the overload for the new type

**Found by:** an independent model run that tested the overloads in DDL.

**Symptom:** If a check or an index called an overloaded function with the column, the change gave 42883, or kept the old overload through an implicit cast.

**Cause:** Stored text refers to a function by its OID. PostgreSQL prints such an expression and resolves its names again.

**Fix:** `resolve_overloads` binds those expressions beside all functions of that name and schema. If a call changes, the table is rewritten and its checks are tested.

**Cost:** That rewrite, also where the stored values stay the same.

**Tests:** `test_type_change_resolves_overload`.

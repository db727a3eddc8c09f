# A type change kept an index that CREATE INDEX would refuse

**Found by:** an independent model run that tested migrations, and the [earlier fix](type-change-indexes-mutable-overload.md).

**Symptom:** After `ALTER created_at TYPE timestamptz`, an index on `(created_at::date)` gave a day 138 rows instead of 144 in another time zone, and a unique
index accepted a duplicate. An index on `json`, or with the operator class of another type, also remained.

**Cause:** Only indexes whose stored text had changed were checked again. A built-in cast is resolved from unchanged text.

**Fix:** The primary key and every index over a retyped column pass the checks of `CREATE INDEX`. A key loses an explicit default operator class, as in PostgreSQL.

**Cost:** Such a migration now fails, as in PostgreSQL. Stored indexes are not changed, so the changelog has an upgrade step.

**Tests:** `test_type_change_validates_indexes`.

**A regression on the way:** The check first read the stored bound forms, which lack a function's declared volatility, and so refused an `IMMUTABLE` wrapper of `to_char`. It binds the text now. The SQL case `function_dependencies` shows that.
An independent run then found three changes that PostgreSQL accepts and the check refused, such as `varchar` to `citext` under `varchar_pattern_ops`. Such a key now loses its operator class or its redundant collation.
A unique index still gives 0A000, because PostgreSQL would keep comparing it as the old type.

# Stored expressions kept a bound form that DDL had outdated

**Found by:** Independent model runs that tested triggers, and backups.

**Symptom:** After any `ADD COLUMN`, `NEW.x` in an existing `WHEN` read another column, or aborted the coordinator. A whole row
kept renamed and dropped columns. After the last column of an enum was dropped, expressions that reached the enum through a
composite type gave XX001. Variants: `(NEW).x` did not follow a rename, a later overload in another expression of the table
took a call, and a sequence in `WHEN` or `CHECK` could be dropped.

**Cause:** `compute_site_key` listed by hand what a form depends on.

**Fix:** An expression is bound against a reduced copy of its table (`copy_binding_inputs`). If DDL changes that copy, the text
is bound before and after, and a different result replaces the form. Comparing two results of one release keeps the purpose
of the form: another release's resolution does not replace it. Trigger conditions have new keys, so the forms of 0.4 are not
found, and a form that lacks a type's definition counts as absent. Both are bound from their text.

The checks and default of a domain, and the query of a view, also see only their own functions. A rename that would make two
functions of one text overloads is refused.

**Cost:** DDL that changes columns binds each expression of the table twice.

**Tests:** `test_trigger_condition_reads_wrong_column`, `test_whole_row_condition_keeps_old_columns`,
`test_trigger_condition_follows_columns`, `test_dropped_enum_column_breaks_expressions`,
`test_other_expression_adds_overload`, `test_rename_creates_overload`, `test_definitions_keep_their_meaning`.

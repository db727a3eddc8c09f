# Policies and materialized views missed changes of what they use

**Symptom:** Renaming a function in a policy's `FROM` gave 42703. A column added to a function's result could join a policy's `NATURAL JOIN`, and so change which rows it allows.
Dropping a primary key or renaming an attribute left a policy invalid.

**Cause:** Each kind of DDL enumerated views and bodies by itself.

**Fix:** They use `list_query_texts` and `list_query_owners`, which include policies and materialized views.

**Tests:** The `_policy` and `materialized_` definitions of `test_definitions_keep_their_meaning`.

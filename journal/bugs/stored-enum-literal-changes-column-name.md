# An enum literal changed the name of a view's inner column

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** A view of `SELECT * FROM (SELECT 'open'::state) s` gave 42703 after a rename of the type. With an untyped
literal in a `UNION`, `CREATE VIEW` gave it.

**Cause:** The literal is stored as a cast to the enum's current name, and a cast names its output.

**Fix:** Such an output is stored with its name as an alias. An older view has to be created again.

**Tests:** `test_stored_enum_literal_changes_column_name`.

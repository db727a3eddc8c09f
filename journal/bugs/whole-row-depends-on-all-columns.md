# DROP COLUMN CASCADE dropped a policy that did not use the column

**Found by:** a case written for a kind of fault that users of other databases have reported.

**Symptom:** A restrictive policy passed the whole row to a function. Dropping any column with `CASCADE` dropped the policy, which exposed the rows of all tenants. A view like it blocked the drop.

**Cause:** A whole row depended on all of its columns if the builder had selected any field of any record. The conversion to the parameter's type does that, and so does a comparison of rows.

**Fix:** The recorder lists the fields that the text selects, and a row depends on those alone. The original row of a view omits dropped columns, so its fields stay aligned with the current row.

**Cost:** A selection from the row of one table also marks a column of that name in the whole row of another. Definitions of 0.8 keep their recorded columns.

**Tests:** `whole_row_dependencies.sql`.

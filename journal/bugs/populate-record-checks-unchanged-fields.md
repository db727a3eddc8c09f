# populate_record tested fields that the document lacks

**Found by:** an independent model run that tested the fixes of records and cursors.

**Symptom:** It gave 23502 for a row of an outer join, and 23514 for a stored value under a `NOT VALID` check.

**Cause:** All fields of the result were tested against their domains.

**Fix:** A field is tested only if the base record is NULL or has another value. A field that a constant document lacks gets no check if the base is a row that cannot be NULL. The other cases have [their own fix](populate-record-needs-execute.md).

**Cost:** None.

**Tests:** `test_populate_record_checks_unchanged_fields`, `test_kept_field_needs_no_execute`.

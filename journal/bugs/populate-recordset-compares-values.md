# populate_recordset took an equal value for an absent member

**Found by:** an independent model run that tested the fixes of records.

**Symptom:** An element of a set, or a member of a composite field, that repeated a stored value gave no 23514 for a `NOT VALID` check. Changing one part of a composite field tested its other parts too.

**Cause:** The plan had no expression for those parts of the document, so it compared the field with the base row.

**Fix:** A set maps `populate_record` over the elements of the document. The checks descend into a composite field with its member and its part of the base.

**Cost:** The elements of the document are copied once if the row type has a domain constraint.

**Tests:** `test_populate_recordset_skips_check_of_equal_value`.

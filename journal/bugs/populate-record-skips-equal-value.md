# populate_record did not test a member that equals the base's field

**Found by:** an independent model run that tested the fixes of records.

**Symptom:** A document that repeated a stored value which violates a `NOT VALID` domain check gave no 23514.

**Cause:** An unreleased fix took an equal value for an absent member.

**Fix:** The test asks whether the document has the member. Sets and composite fields have [their own fix](populate-recordset-compares-values.md).

**Cost:** One more lookup of a member for each field with a check.

**Tests:** `test_populate_record_skips_check_of_equal_value`.

# A record's field ignored ALTER DOMAIN if its base type was composite

**Found by:** an independent model run that tested the fixes of records and cursors.

**Symptom:** A value that violated the new check was assigned and stored.

**Cause:** [An unreleased fix](copied-record-loses-domain.md) refreshed no such domain, because a new version can have other attributes.

**Fix:** It is refreshed if its base type is unchanged.

**Cost:** None.

**Tests:** `test_record_field_keeps_old_domain_over_composite`.

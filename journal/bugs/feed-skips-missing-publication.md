# A stream skipped the changes from a time without its publication

**Found by:** an independent model run that tested change feeds.

**Symptom:** A lagging subscription that switched to a renamed or newer publication lost the earlier changes without an
error.

**Cause:** A name that was missing at the stream's position counted as an empty publication.

**Fix:** The stream follows the publication's OID through renames. If it did not exist, a change of one of its tables
gives 42704, as in PostgreSQL.

**Cost:** Such a slot can continue only with another publication.

**Tests:** `test_renamed_publication_skips_nothing`, `test_newer_publication_skips_nothing`.

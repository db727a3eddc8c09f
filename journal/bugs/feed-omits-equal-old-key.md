# An update to an equal primary key had no old key

**Found by:** an independent model run that tested change feeds.

**Symptom:** After a numeric key changed from 1.0 to 1.00, or a citext key from `Bob` to `bob`, a consumer that compares
texts kept the old row.

**Cause:** Equal keys have one encoding, so the version is an ordinary update.

**Fix:** For key types whose equal values can differ, the stream compares the old and the new row, and sends a deletion
and an insertion.

**Cost:** Streams read the old row for each update of such a table.

**Tests:** `test_update_to_equal_key`.

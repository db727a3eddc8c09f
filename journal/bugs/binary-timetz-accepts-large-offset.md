# A binary `timetz` could have an offset of 16 hours or more

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** A binary parameter was accepted where its text, and PostgreSQL, give 22009.

**Cause:** The binary input allowed a day, which `AT TIME ZONE` can produce.

**Fix:** It has PostgreSQL's limit. Backups and dumps use text, and still restore such values.

**Cost:** As in PostgreSQL, binary `COPY` cannot load such a computed value.

**Tests:** `test_binary_timetz_accepts_large_offset`.

# A subscriber got rows twice after a table was published again

**Found by:** an independent model run that tested change feeds.

**Symptom:** After `DROP TABLE`, `ADD TABLE` and `REFRESH PUBLICATION`, rows arrived through both the stream and the new
copy.

**Cause:** PostgreSQL's apply worker rereads a table's state only at a `Relation` message, which was sent only for a new
descriptor.

**Fix:** Each change of a publication repeats those messages.

**Cost:** None.

**Tests:** `test_publication_change_repeats_relation`.

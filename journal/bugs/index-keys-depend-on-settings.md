# Index keys depended on the writer's settings

**Found by:** running `tessera check` after writes with other settings.

**Symptom:** After `SET extra_float_digits = 0`, a `DELETE` left its entry in an index on `weight::text`. So did one after `SET default_text_search_config`,
in an index on an `IMMUTABLE` function that calls `to_tsvector(text)`.

**Cause:** A writer computes the key of the old entry again. The definition of an index refused only a dependence on the settings for dates and times.

**Fix:** Keys are computed with the default of `extra_float_digits`. A function that reads a text search setting gives 0A000, because a fixed
configuration would give other lexemes than the queries of a database whose default is not English.

**Tests:** `test_index_keys_ignore_extra_float_digits`, `test_index_refuses_inlined_function_that_reads_search_settings`.

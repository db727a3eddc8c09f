# A text of digits is taken for the OID of a relation

**Found by:** the list of known bugs.

**Symptom:** `EXECUTE advance(2024::text)` of `SELECT nextval($1)` used the sequence with that OID instead of the one named `"2024"`. `'2024'::text::regclass` did the same.

**Cause:** The cast from `text` used the input function of `regclass`. PostgreSQL's cast only looks up a name.

**Fix:** The cast has its own function.

**Cost:** A program that casts an OID through `text` to `regclass` gets 42P01, as in PostgreSQL.

**Tests:** `test_text_of_digits_names_relation`.

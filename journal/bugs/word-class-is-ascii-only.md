# [:word:] matched only ASCII

**Found by:** an independent model run that tested [the character classes](character-classes-lack-members.md).

**Symptom:** Removing `[^[:word:] ]` turned `José Müller` into `Jos Mller`. With `~*`, `[:upper:]` and `[:lower:]` missed letters without case.

**Cause:** `[:word:]` had no translation, so RE2's class applied. Without case, PostgreSQL reads the other two as `[:alpha:]`.

**Fix:** Both are translated.

**Cost:** The same rebuild of indexes as for the other classes.

**Tests:** `test_word_class_is_ascii_only`.

# Character classes lacked marks and other letters

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**Symptom:** `\w` and `[:alpha:]` missed 1,640 and 2,290 characters, among them the vowel signs of Indic scripts, so removing `\W` damaged words. `[:punct:]`, `[:upper:]` and `[:lower:]` differed too.

**Cause:** The classes were Unicode's general categories. The locale C.UTF-8 uses the properties Alphabetic, Uppercase and Lowercase, which RE2 lacks.

**Fix:** Fixed tables supply the other members, so that all nodes agree whatever their C library is. These classes then equaled PostgreSQL's for the characters of Unicode 14 up to U+30D40. Characters of Unicode 15 are still classified, where glibc 2.36 has them in no class.

The first version of the upgrade missed the indexes that call a stored function, because it decoded them before the functions. An upgrade of data of 0.5 showed it.

**Cost:** The function revision is 3. An upgrade rebuilds each index that [can use a regular expression](upgrade-misses-computed-patterns.md). A stored row can violate a check with such a class.

**Tests:** `test_character_class_extends_category`, `RelationDescriptor.OutdatesEarlierIndexesWithCharacterClasses`.

# Views and bodies that ADD COLUMN changed under 0.4 stay changed

**Found by:** a reading of the upgrade, reproduced with release 0.4.

**Symptom:** Under 0.4, a new column captured a name in a view over a function or in an unquoted body, or made it ambiguous. The upgrade keeps that result or error.

**Cause:** Release 0.4 stored the text, and replaced its copy of the function's type. Nothing records how many fields the type had.

**Fix:** None is possible. `(SELECT label FROM list_parts())` has the same stored text whether it was created before or after `parts` got `label`. Hiding fields until a failing view binds was not built, because it can turn an error into a wrong answer.

**Tests:** `test_view_keeps_field_that_0_4_has_exposed` is an expected failure.

# FETCH was refused after a change of a type

**Found by:** a comparison of the promises with those of release 0.3.

**Symptom:** `FETCH` gave 0A000 after a type in the cursor's rows had gained or lost an attribute, or renamed a label.

**Cause:** The cursor stores its rows with the type versions of `DECLARE`, and the refusal had replaced a wrong result.

**Fix:** `FETCH` casts its rows to the current versions. A dropped type, or an attribute without an implicit cast to its new type, still gives 0A000.

**Cost:** None.

**Tests:** `test_held_cursor_uses_current_type`, `test_fetch_converts_nested_types`.

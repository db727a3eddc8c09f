# An unsupported enum cast was reported as an undefined function

**Found by:** The manual of release 0.2 listed it as a limit (K44).

**Symptom:** `DEFAULT order_state('open')` gave 42883.

**Cause:** Only queries checked whether an undefined function has the name of an enum.

**Fix:** Definitions check it too, and give 0A000.

**Cost:** None.

**Tests:** `test_function_style_enum_cast_in_definition`.

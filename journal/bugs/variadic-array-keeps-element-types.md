# `VARIADIC ARRAY[...]` kept its elements' own types

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** `json_build_array(VARIADIC ARRAY['1', 2])` gave `["1", 2]`.

**Cause:** The parser made the elements ordinary arguments.

**Fix:** It records their number, and the binder converts them to their common type. Older definitions have stored the
plain call, and keep their results.

**Tests:** `test_variadic_array_keeps_element_types`.

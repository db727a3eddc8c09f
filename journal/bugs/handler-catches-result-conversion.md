# A handler caught the conversion of its function's result

**Found by:** an independent model run that tested suspected bugs.

**Symptom:** A function with `EXCEPTION WHEN OTHERS` returned its fallback value where PostgreSQL gives 22P02.

**Cause:** `RETURN` converted its value inside the block.

**Fix:** The conversion follows the outermost block. `RETURN NEXT` still converts at once, as in PostgreSQL.

**Test:** `test_handler_misses_result_conversion`.

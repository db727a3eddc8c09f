# A row limit makes a locking query interpret its literals again

**Found by:** an independent model run that tested the fixes of memory accounting.

**Symptom:** After Parse and a change of `DateStyle` or `TimeZone`, an Execute with a row limit returned another
row than one without. Release 0.2 does the same.

**Cause:** `compile_on_demand_variant` compiles the text with the session's current settings.

**Fix:** A locking statement keeps the settings of its first compilation.

**Tests:** `test_row_limit_reinterprets_literals`.

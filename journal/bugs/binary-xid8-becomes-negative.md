# A binary xid8 parameter became negative

**Found by:** an independent model run that tested clients.

**Symptom:** 2^63 was returned as -9223372036854775808.

**Cause:** Only the text input checked the range.

**Fix:** Both formats give 0A000.

**Cost:** None.

**Tests:** `test_binary_xid8_becomes_negative`.

# An array variable was expanded before its charge

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** `flags[2] := true` on an array of 60 million NULLs took 1.5 GiB before it gave 53200.

**Cause:** The expansion takes 24 bytes for each element, and was charged afterwards.

**Fix:** The charge is computed from the number of elements first.

**Cost:** None.

**Tests:** `test_array_is_charged_before_its_expansion`.

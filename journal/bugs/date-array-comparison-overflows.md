# `timestamp = ANY (date[])` gave 22008

**Found by:** The list of suspicions in [known-bugs.md](../known-bugs.md).

**Symptom:** The comparison failed if the array had a date after the year 294276.

**Cause:** Only a scalar date was converted with the function for comparisons; an array was cast.

**Fix:** The elements of an array are converted with that function too.

**Tests:** `test_date_array_comparison_overflows`.

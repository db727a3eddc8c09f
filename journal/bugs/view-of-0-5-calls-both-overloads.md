# A view of 0.5 that calls two overloads used only the domain's

**Found by:** the list of known bugs.

**Symptom:** A view passed an `OUT` parameter of a domain type to `f(int)`, and another value to `f(positive)`. After an upgrade or a restore, both calls used `f(positive)`.

**Cause:** The stored text has the OID of each call's function, but each use resolved the name again among all functions of the view. The field [now has the domain](copied-record-loses-domain.md).

**Fix:** If the view also calls an overload with a domain parameter, the expanded call has the OID in place of its schema, and so only one candidate. The name stays, because output columns derive from it.
The printed definition is bound in the same way, so it has the cast that a later restore needs.

**Open:** An unquoted body still resolves both calls among both overloads (`test_legacy_body_calls_both_overloads`). An attempt expanded its calls in the same way, and they failed with "does not exist":
a body stores only the names of its functions, and each run loads them by the schema in the text. It was discarded.

**Cost:** The expansion of a view decodes each call's function once more. It was not measured.

**Tests:** `test_legacy_view_calls_both_overloads`, and with the binary of 0.5, `test_upgraded_view_calls_both_overloads`.

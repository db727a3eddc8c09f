# populate_record needed EXECUTE for checks that did not run

**Found by:** an independent model run that tested the fixes of records.

**Symptom:** With a computed document or a nullable base, a role got 42501 for the function of a domain check on a field that the document lacked.

**Cause:** The check is inlined, and a statement needs the privileges of everything that it has bound.

**Fix:** The call looks up the privileges when it runs, and a check raises 42501 only when it is reached. So does an argument of `CALL` or `EXECUTE`, which had been
treated like a stored expression because neither allows subqueries. A stored expression still needs all of them.

**Cost:** One session call for each row and function, if a domain check of the row type calls a stored function.

**Tests:** `test_computed_document_needs_execute`, `test_call_argument_needs_execute_for_all_checks`. `test_default_needs_execute_for_all_checks` is an expected failure.

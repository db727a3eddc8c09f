# A domain accepted a check that it could not evaluate

**Found by:** An independent model run that tested upgrades.

**Symptom:** A domain's check called a function whose unquoted body names a composite type. Each write then gave 0A000.

**Cause:** The check was validated with the whole function, but the domain stores a copy without such a body.

**Fix:** The DDL of the domain and of the function validates the check with the stored copy, and gives 0A000 as 0.4 did.

**Tests:** `test_domain_check_function_loses_body`.

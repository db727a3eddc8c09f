# A parameter ignored the modifier of its domain

**Found by:** an independent model run that tested drivers.

**Symptom:** `$1::coupon_code` stored a truncated string instead of giving 22001. For a domain over `interval minute`, the parameter `15` meant seconds.
Repeated statements with literals changed their result once those became parameters.

**Cause:** The parameter got the base type, and the modifier was applied as a cast. PostgreSQL infers the domain, whose input function gets the modifier.

**Fix:** The parameter gets the domain wherever the two differ. A statement with such a parameter does not become a template for literals.

**Cost:** Statements with such literals are planned each time.

**Tests:** tests/integration/protocol/test_domain_parameters.py.

# `--user` could shadow a stored role

**Found by:** An independent model run that tested privileges.

**Symptom:** On a coordinator whose `--user` was a stored role's name, that name meant the bootstrap superuser. A `REVOKE`
from it left the stored role's privileges, and a `GRANT` of it granted membership in the superuser.

**Cause:** The index of roles by name kept the first of two equal names.

**Fix:** Commands on roles and privileges refuse the ambiguous name with 42710, and `SET ROLE` takes the stored role. The
coordinator cannot refuse to start, because the bootstrap superuser must log in without the catalog.

**Tests:** `test_bootstrap_name_shadows_stored_role`.

# A superuser's statement ignored the privileges of a view's owner

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** A superuser read and deleted through a view whose owner had no privilege on the table.

**Cause:** Authorization ended early for a superuser, and never started for the bootstrap role.

**Fix:** Both are exempt only for the relations that the statement names itself.

**Cost:** The bootstrap role's statements on views are authorized like other roles'.

**Tests:** `test_superuser_skips_view_owner_privileges`.

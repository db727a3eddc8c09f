# Definitions below 64 KiB had no limit

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** After a role had created 6,000 temporary functions of 60 KB, a query of `pg_class` took 1.3 GiB.

**Cause:** A catalog query loads all definitions, and the quota counted only the large ones.

**Fix:** All definitions together can have a quarter of the share. Their sum needs a scan, so a loop checks it after a role has added a
32nd of that limit. The small DDL of other roles therefore continues. Charging the query instead would let one role make every backup fail.

**Cost:** That occasional scan, and 54000 at the limit. Superusers are exempt, so their definitions can still exceed the budget.

**Tests:** `test_small_definitions_have_a_total_limit`.

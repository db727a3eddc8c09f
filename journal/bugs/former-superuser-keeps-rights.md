# A session kept some rights after NOSUPERUSER

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** The session still made functions `LEAKPROOF`, and gave them settings that need a superuser.

**Cause:** These checks read the attribute that the login or `SET ROLE` had copied. So did the restore mode of `COPY` and the limit on `temp_file_limit`.

**Fix:** The authorization of each command and of each restricted setting updates that copy.

**Cost:** `SET temp_file_limit` loads the roles.

**Tests:** `test_former_superuser_defines_leakproof_function`.

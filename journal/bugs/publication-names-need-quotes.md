# `publication_names` refused an unquoted hyphen

**Found by:** an independent model run that tested assumptions and design.

**Symptom:** `publication_names 'my-pub'` gave 42601. PostgreSQL accepts it.

**Cause:** The list was read with the scanner of replication commands. pgoutput ends an unquoted name only at a comma or a space.

**Fix:** It uses the function that splits `search_path`.

**Cost:** None.

**Tests:** The name `not-created` in test_change_stream.py.

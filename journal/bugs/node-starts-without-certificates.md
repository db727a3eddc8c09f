# A node without certificates gave every local user full access

**Found by:** a review of the documented limits; an independent model run that tested the operator's tools found the two
variants.

**How it showed:** A node without `--tls-dir` started on loopback with only a warning. `--shared-sql-listen` could have
any address, and `TESSERA_INSECURE=1` overrode `insecure = false` in the configuration file.

**Cause:** Loopback addresses were exempt from the requirement, by a check of each address flag. CLI11 counts an
environment variable as a given flag.

**Fix:** A node needs `--tls-dir` or `--insecure`, whatever its addresses. The variable is read after the file.

**Cost:** Nodes on loopback without certificates need one of the two flags.

**Tests:** `test_node_refuses_to_start_without_certificates` and
`test_configuration_file_overrides_the_insecure_variable` in tests/integration/security/test_tls.py.

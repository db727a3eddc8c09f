# Any certificate of the authority gives full access

**Found by:** a review of the documented limits.

**Symptom:** A worker and both ports of etcd accept a certificate of another host, even after that host has got a new one.

**Cause:** The accepting side checks the authority, the dates and the key usage, but no host or role.

**Open.** No check was built, because none helps with the certificates that the manual creates:

| Check | Why it does not help |
|---|---|
| The peer's role | One certificate serves all nodes of a machine and `tessera admin`, so it has no role |
| The source address | The manual lists only the hosts that others connect to. A machine behind NAT or with a second interface would be refused, and a name would need DNS. Each certificate is also valid for loopback |
| The hosts in the cluster map | New nodes and `tessera admin` are not in it, and a certificate's holder can register |

Controllers also use the same certificates for etcd, which accepts them without any code of Tessera. Their holder could change the cluster's metadata whatever the nodes check.
A fix needs certificates with roles and a list of revocations, which are features.

**Test:** `test_replaced_certificate_of_other_host_keeps_access`, an expected failure.

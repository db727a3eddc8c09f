# Logins timed out in the coordinator's own queue

**Found by:** a [benchmark of login storms](../login-storms.md).

**Symptom:** Of 10,000 simultaneous TLS logins on a loaded machine, 5,339 succeeded. The others were disconnected after 60 s.

**Cause:** One timer covered the whole login, including the waits for a handshake slot, the thread pool and the loop.

**Fix:** The timeout counts only the time for which the login waits for the client's input.

**Cost:** A login can take longer than 60 s. A client with its own timeout still leaves, and then costs no signature.

**Tests:** `PgwireProtocol.AuthenticationTimeoutCountsOnlyWaitsForClient`.

# A broken link between two workers kept transactions prepared

Found by an independent model run that tested the core.

**Symptom.** With packets dropped between two healthy workers, the prepared transactions of a crashed coordinator were not settled until the link healed. Reads and writes of several shards gave 40001.

**Cause.** A participant asked the home shard, and the home shard counted votes, only over the direct link. One broken link causes no failover.

**Fix.** After a failed call, `TransactionRecovery::call_primary` sends the request through another worker or a coordinator, and tries the next such node if that fails too.

**Cost.** A new message, `StatusRelayRequest`. Each question first waits for the failure of the direct connection.

**Tests.** tests/simulation/cluster/status_relay_test.cpp.

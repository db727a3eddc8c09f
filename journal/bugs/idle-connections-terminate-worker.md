# Idle connections terminated a worker

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** Connections without a certificate used up a worker's descriptors, and it exited when it could not
open a log segment.

**Cause:** The RPC and HTTP ports accepted any number of connections.

**Fix:** Each of the two ports gives at most a quarter of the descriptors to unauthenticated connections. The RPC port
first closes the oldest one that has sent nothing, so that nodes can still connect. A coordinator survives a lack of
descriptors.

**Cost:** Above that limit, a node must repeat its connection attempt.

**Tests:** The tests of idle connections and partial requests in tests/integration/security/test_shared_resources.py.

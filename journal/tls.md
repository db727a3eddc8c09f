# TLS

## Problem

Any process that could reach a node's or etcd's port could read and change all data, also another
user's process on the machine of a local cluster. The fix must not cost the default local cluster
more than 3% of its CPU time per transaction.

## Options for connections between nodes on loopback

| Option | Assessment |
|---|---|
| Encrypt everything | Each replicated byte is encrypted and decrypted twice more, to hide it from nobody: only root can read loopback. |
| Unix sockets in the private directory | It is free, but every address, relay and tool needs a second form, and local clusters would not exercise the certificates. |
| Mutual TLS handshake, then plaintext | It is free after the handshake, but alone it is unsafe. A user who binds a stopped node's port can relay the handshake to a running node, and then write plaintext to it. |
| The same, bound to the connection (chosen) | The client offers both endpoints as its ALPN value, which the handshake authenticates. The server selects it only if its own view is equal. A relay has two connections, so the records stay encrypted, and tunnels work unchanged. |

After such a handshake the node holds the bare TCP stream, so no code is added to a message's path.
Handshakes run on a thread pool, because a restarted worker accepts a connection from every loop of
every peer at once, on the loop that also serves shards.

etcd has no such mode, and is not on a transaction's path. It stores its peers' URLs, so a member
from release 0.1 first listens on both ports, then has its URL updated, and is restarted.

## Clients

libpq encrypts whenever the server offers it. Declining on loopback would break `sslmode=require`, so
the coordinator always offers TLS, and `cluster env` exports `PGSSLMODE=disable`.

## Measurements

`bench/run marketplace/mix_cpu` ran four small clusters side by side on the same three cores of a busy
machine, with 64 clients each, three times for 6 s. The totals vary by 20% with the other load, so they
cannot resolve 3%. The ratio of the coordinators' CPU time to that of the workers' loops is steadier.

| Variant | µs per transaction | Coordinators / workers | Mean |
|---|---|---|---|
| Release 0.1 | 274, 333, 373 | 0.70, 0.67, 0.63 | 0.67 |
| Default, as `cluster env` connects | 257, 391, 305 | 0.74, 0.63, 0.63 | 0.67 |
| The same as an ordinary role | 298, 305, 373 | 0.71, 0.68, 0.65 | 0.68 |
| Clients with TLS | 257, 269, 306 | 0.74, 0.75, 0.80 | 0.76 |

So TLS for clients adds about 14% to the coordinators, or 4% to the cluster. The cost of encryption
between machines has not been measured.

## Host verification

Until 0.3, any certificate of the authority was accepted for any address. The connecting side now requires the host that it
was given. `tessera certificates` has always listed the hosts, `localhost` and `127.0.0.1`, so existing certificates pass.

- Accepting a certificate for the address to which a name resolves would spare some upgrades a step, but would trust DNS.
- A node checks its own `--advertise` at startup. Otherwise it would register, and then be unreachable.
- The accepting side still checks no host or role, because source addresses change behind NAT. So the authority must not be shared.

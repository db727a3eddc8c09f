# The web console

Staff move shards during the day, and had only SQL views to find the hot one. The console shows those
views and calls `tessera_move_shard`. The decisions were about where its data comes from and how it
logs in. The alternatives below were reasoned about, not built.

## Data

| Option | Consequence |
|---|---|
| C++ handlers that read the cluster's state | Repeats each view, and each view's privilege check. |
| A libpq connection to the coordinator's SQL port for each login | One connection runs one statement at a time, so a view that hangs stalls every panel. Reconnecting needs the password in memory. |
| An endpoint for any SQL | The least code, but it makes `http_port`, which is open to Prometheus, a second SQL port. |
| **Named statements, each in a new session inside the coordinator** | Panels fail independently, and `LOGIN`, `CONNECT` and all privileges are checked for every request. |

The statements wrap their rows in `json_agg`, so C++ converts no types. The history of throughput is in
the coordinators (`tessera_throughput`) and not in the page, because a person opens the console after
the incident has begun.

A move can take minutes. Canceling `tessera_move_shard` ends only the wait, so the request has the same
5 s timeout as every other, and the page follows `tessera_moves`.

## Login

- Cookies are shared between the ports of a host, so another user's server on 127.0.0.1 would receive
  them. The token is in `sessionStorage` and in an `Authorization` header. That also rules out CSRF.
  A script in the page could read it, so the content security policy allows no inline script and, through
  Trusted Types, no assignment of markup.
- SCRAM in the page would keep the password off the wire, but not the token, and an attacker on the path
  could replace the script. So other machines need HTTPS. It shares the port with HTTP, because `/health`
  and `/metrics` must keep working. The form itself is not served in cleartext: refusing only the POST
  would be too late.
- The server derives the SCRAM key from the password, and a role chooses its verifier's iteration count.
  Without a limit, any role could occupy a background thread for minutes.
- The rate limit is per address. A limit per role would let anyone lock out the operator.

## What the screenshots changed

They were taken under the marketplace mix with 2,048 shards, on 4 and on 40 workers.

- One slow second during the load flattened the latency chart, so its axis is logarithmic.
- With 40 workers, a failed one was in the middle of three lines of names. Unhealthy nodes now come first.
- A waiter's statement was shown as `COMMIT`, because `pg_stat_activity` is read after the lock waits.
  The join now omits statements that began after the console's.
- The heat map's linear color scale stayed: about ten of 2,048 shards stand out, and they are the ones
  to move.

## Failures of controllers and coordinators

- A statement timeout was taken for a move in progress, and a lost response for a failure. Now only a move in the controller's
  list is in progress, and only an SQL error outside the classes 08, 57 and XX is a failure. Everything else is unknown.
- Controllers and etcd are not in the cluster map, which could not report their death anyway. `tessera_control_nodes` asks them on
  each query. Further rows in `tessera_nodes` would have changed the results of programs that count nodes.
- A screenshot without controllers said "the coordinator is unreachable", because `tessera_moves` ignored `statement_timeout`.
- Refreshes patch rows by key. Pausing a panel while it has the focus would be simpler, but one click would then freeze it.

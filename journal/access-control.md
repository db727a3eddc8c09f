# Roles and privileges

## Problem

Every client was the one superuser. A check must cover every way to reach a table, must cost a cached
statement next to nothing, and must notice a `REVOKE` on every coordinator.

## Where the data lives

| Option | Assessment |
|---|---|
| One record with all roles, owners and lists | Every `CREATE TEMP TABLE` of an ordinary role would lock it, and so serialize the cluster's DDL. |
| Lists in descriptors, with a new table version | Shards would reject stale plans, but `GRANT` would wait for every open transaction on the table, which PostgreSQL's does not. |
| Lists in descriptors without a new version, and one record of roles (chosen) | Renames, rewrites and drops carry the privileges along without further code. |

The first version relied on the invalidation message alone. A cached table descriptor never expires,
so a coordinator that missed the message would have kept the privilege forever. Now each change of
privileges also replaces the revision of the roles. A loop that serves ordinary roles reads it twice
a second, from one session, and empties its descriptor cache if it differs. The price is that
ordinary roles wait while the catalog's shard is unavailable.

The bootstrap role's password stays in its file. Storing it in the catalog, with the file as the
fallback, would make a replaced password valid again during every outage.

## The check

The binder records each use of a relation, with the view that it is in. Plans could not serve for
that, because they have lost views and pruned tables. A successful check is noted in the compiled
statement with the role and the cache's generation. The bootstrap role then pays one comparison, and
other roles a few and a clock read; [tls.md](tls.md#measurements) has the figures, from before the
clock read was added.

`tests/integration/security/access_control.sql` compares about 240 statements with PostgreSQL 15.

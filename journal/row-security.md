# Row-level security

The planner moves conditions freely: into subqueries, below joins, onto workers. A user's condition that runs before a policy can
reveal a hidden value in an error, as `note::int > 0` does.

| Option | Result |
|---|---|
| A subquery that nothing merges into | Safe, but loses point plans, ordered index scans and `FOR UPDATE` |
| The policy as a field of the scan | Covers only policies that workers can evaluate, and each of about ten places that build a scan could drop it silently |
| The policy as the first conjunct | Relies on an order that no planner step promises |
| Chosen: a marked subquery that merges, and `CASE WHEN policy THEN condition END` around each conjunct that can fail | Independent of the order. Comparisons stay bare, so they still select shards and indexes |

A policy with a correlated subquery or a stored function cannot be copied into such a `CASE`, so its subquery merges only with
leakproof conditions and sort keys.

Conditions are stored as `SELECT FROM table WHERE condition`, which gives them the rename and dependency handling of views.

Which policies apply depends on roles, view owners and a setting, none of which changes a table's version. A plan records the
result (`RowSecurityRules`), and each execution by a role other than the bootstrap role compares it.

Foreign key statements share the plan cache with clients, by text. Without a separate cache scope, a client could have sent such a
text and received the plan without policies.

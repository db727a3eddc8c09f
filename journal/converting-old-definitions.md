# Converting old definitions once

## The problem

The binder emulated releases 0.2 to 0.8 for stored and dumped text, through flags in six classes. The flags also reached new text: one guess that a dump was loading
swapped the columns of a new view. 17 of the 359 bugs since 0.3 came from such rules.

## Options

| Option | Result |
|---|---|
| Keep the old rules behind a binder interface that only the conversion implements | Rejected: the binder would keep every branch |
| Print each old query with the old binder, and define it again | Rejected: it needs the old rules too, and fixes the names that a rename has changed since |
| Rewrite only the syntax | Enough for `(x).*`. It cannot tell a scalar function from one that returns a row, so `to_jsonb(g)` over `generate_series(1, 2) g (n)` would change |
| **Rewrite the syntax, and ask today's binder where** | Chosen. A binding can fail at the first use of an alias, but has recorded the call by then, so the conversion repeats until nothing changes |

Stored text has placeholders, and so other positions than the text that is bound. The conversion therefore names a call by its index among the `FROM` items.

The LSN rule was a retry at each operator. It is now one subquery with casts, for a query that does not bind. Such a view compares all its LSNs as text, as 0.5 did, where 0.6 to 0.8
compared those beside a valid literal as numbers. The log names it.

`test_legacy_queries.py` compares with the output of a real 0.5: after an upgrade, a restart, a restore of its backup, a new backup and a new dump. Before, four such tests needed that binary and never ran in CI.

## Not converted

- An `IN` list whose literal is valid only in an aggregate's type still binds, for views of 0.2. PostgreSQL only refuses it.
- A cast to an `interval` array with a unit keeps its stored form of 0.2.
- A default, check or view that does not bind stays in the catalog, and prevents neither reads nor dumps. Refusing it would keep old data from opening.
- `format_pinned_function_name` keeps the overload that a stored call had.

# Bound bodies

Release 0.4 stored a body of `BEGIN ATOMIC` or `RETURN` as the user's text, and each call bound it again. Several
reproductions showed changed results after ordinary DDL, and SQL injection through a restore.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Refuse all DDL on what a body uses | It blocks `ADD COLUMN`, and leaves literals and dumps wrong. |
| Only rewrite the text with qualified names | A column of `USING`, a whole-row name and a `*` over duplicate names have no qualified form. |
| Only limit the columns, as a view does | A view's dump hides later columns by column aliases, which the target of `UPDATE` cannot have. |
| Both (chosen) | The limit makes calls right in all cases, and the rewritten text makes the dump right. |

## Design

`bind_routine_body` uses the recorder and the writer of views. It also numbers parameters, qualifies columns, expands
`(record).*` and replaces `NATURAL` with `USING`, because the result of a function can gain fields too. `ast::Statement::owner`
carries the routine to the binder, so no path that plans the statement again can omit it.

A table keeps a copy of each function that it calls. A body keeps only the name: full copies would nest, and mutual
recursion would make them grow without end.

Relations are still found by name, so their renames stay refused. A change of a composite type binds each affected body
again after all users have the new version. Validating earlier would refuse valid changes, because two functions then have
different versions of the type.

PostgreSQL 15 gives the wrong name to an input that follows an `OUT` parameter in such a body, so those are printed as `$n`.

## Bodies of 0.4

The catalog's set-up binds them in one transaction on shard 0. Tables get the new copies without a new version, so it needs no other
shard. Their indexes that call functions are rebuilt anyway. A domain keeps its old copy. A literal gets the routine's `SET` clauses, then the settings
of its owner, then the defaults. An unqualified sequence is searched in that `search_path`, its schema and `public`, and is otherwise the only one of that name. A body that
does not bind keeps its text, and is printed from its syntax tree like the others.

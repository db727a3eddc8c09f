# Stored expressions

Views, defaults, checks and index expressions are stored as normalized SQL text. Comparison with
PostgreSQL 15 showed that binding this text again could change its meaning: `ALTER TYPE` turned the
default `'EUR'` into `'E'`, a view found its sequence through the reader's `search_path`, and a printed
`NATURAL JOIN` included columns that were added later.

The first fix made each DDL statement rewrite the text that it affected. There were five such
rewriters, and further cases kept appearing: an enum default whose column had become `text` missed
`RENAME VALUE`, `'nosuch'::regclass` was accepted, a view that named its own `regclass` could not be
renamed, and a constant that named an index had to be refused.

## Options

Only the last was built, so there are no measurements to compare.

| Option | Assessment |
|---|---|
| Bound trees | They need a stored format for every bound node and a second printer. The binder also folds constants and expands views and `BETWEEN`, so the definition could not be printed back. |
| Serialized syntax trees with ids | Each new syntax node would become a stored format, and workers, which have no parser, print index keys. |
| A catalog row for each OID | Every `nextval` of a default would need a second lookup that no shard checks. |
| Text with placeholders, and a table of references (chosen) | SQL remains the format, text from 0.1 is a valid instance of it, and expansion is a scan that needs no parser. |

## Design

`StoredTextWriter` replaces each column, enum, label, sequence and `regclass` constant with a
placeholder such as `{column 2}` when the definition is created. `expand_stored_text` prints the current
names. The catalog's key is a name, so a descriptor lists the current name of each OID that it uses. A
rename changes that field in the dependents, and no text.

The columns in a view's query are not placeholders, because `USING`, `ORDER BY` and output names resolve
by name across relations. Like PostgreSQL's range table, each source keeps its OID and the names that it
and its columns had at creation, and the binder uses those. Only `pg_get_viewdef` computes aliases.

`ALTER COLUMN TYPE` still prints checks and indexes with explicit casts and binds them again, as
PostgreSQL does. A `regnamespace` or `regrole` constant keeps its OID, but does not prevent a `DROP`.

The writer learns a literal's type from the binder. The binder skipped a window that repeated an earlier
one, so the labels in the repetition stayed text. It now binds both for a new view.

## Descriptors from 0.1

They are read as they are. Converting them while decoding was the first idea, but a sequence's OID and
its list of dependents are in another entry. So the first schema change in a database binds all of them.
It does so in its own transaction: a separate one could wait for an entry that the session has locked,
which no deadlock probe would see. Tables keep their versions, because both texts mean the same.

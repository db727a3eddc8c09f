# Stored expressions

Views, defaults, checks and index expressions are stored as normalized SQL text. Comparison with
PostgreSQL 15 showed that binding this text again could change its meaning: `ALTER TYPE` turned the
default `'EUR'` into `'E'`, a view found its sequence through the reader's `search_path`, and a printed
`NATURAL JOIN` included columns that were added later.

One option is to store bound trees that refer to objects by id. It needs a new descriptor format, a
migration and a printer for bound queries. It has not been built or measured.

The current design keeps the text and the descriptor format, and resolves what can change:

- `ALTER TYPE` prints the affected expressions with their literal types and implicit casts under the old
  column type, and binds that text under the new one.
- `CREATE VIEW` qualifies the literals that name relations and records them as sources, so renames and
  drops reach them.
- A printed view gives unique aliases to later columns that could capture a reference.

Its weakness is that each DDL statement must rewrite the text that it affects. A `regclass` literal that
names an index could not follow a rename, so a view with one is refused. A printed `*` over columns
without unambiguous names still includes later columns.

# Real applications

Thirty open-source programs were compared with PostgreSQL 15. Release 0.3 ran 4 of them. Now 28 install unchanged. "Loaded" means that every statement
of the schema or migration history that PostgreSQL accepted was accepted, on empty tables; the program itself did not run.

| Evidence | Count | Programs |
|---|---|---|
| The program ran, with PostgreSQL's results | 8 | graphile-worker, pg-boss and drizzle-kit (client tests); Vendure (catalog, search and cart), better-auth (sign-up and sign-in), PostGraphile (schema, queries and mutations), Directus (migrations and introspection), Medusa (`db:migrate` only) |
| Loaded, and its SQL interface ran on distributed tables | 4 | pgmq, pgledger, Message DB, Que (enqueueing and its polling query) |
| Loaded | 16 | alf.io, Hi.Events, Lago, OpenMeter, Hyperswitch, stripe-sync-engine, Formance, Blnk, Pagila, River, Temporal, Supabase Auth, Kratos, Documenso, listmonk, Citus's ad analytics (without its extensions) |
| Blocked | 2 | Kill Bill (320 of 322 statements): an event trigger. Liberapay (111 of 245): operators, casts, an overload of `to_tsvector`, and the extension pg_stat_statements |

Loading a schema is weak evidence. pgmq loaded but could not create a queue without column privileges. Medusa and PostGraphile each needed a feature
that their first error had hidden: a text search configuration, and `aclexplode` with `pg_index_column_has_property`.

Medusa is not among the client tests, because its installation takes 664 MB and 90 s.

## Decisions

- A text search configuration is an option of its schema, like an extension. A query resolves its name once per execution, to an integer that encodes
  the whole mapping, so workers and cached plans need no catalog. No stored object can depend on one yet.
- Que's check calls a function that aggregates `jsonb_array_elements`. The inliner turns that query into a map over the array, so it runs on the
  workers. Evaluating checks on the coordinator would accept any function, but would cost each update a round trip.
- Column privileges reuse the flags that scopes set for the dependencies of views. A use without such flags needs the privilege on the whole table.

# The PL/pgSQL parser

## Problem

Routines need a syntax tree of their bodies. libpg_query has a PL/pgSQL parser, but it has no catalog and
rejects assignments to fields of composite variables.

## Options

| Question | Options | Choice |
|---|---|---|
| Grammar of embedded expressions | Prefix `SELECT`, or use PostgreSQL's start symbol for them | The start symbol: the prefix accepts `1 UNION SELECT 2` and shifts positions. libpg_query 15 has no parameter for it, so the existing hook around the lexer returns the mode token first |
| Whether `x.y` is a field or a qualified variable, which depends on the type of `x` | A catalog interface in the parser, or a class per type | A class per type. Catalog reads suspend and the parser does not, so a first parse treats catalog types as unknown, and a second one gets a callback |
| Scopes | A map per block, or a chain of entries | A chain: one index says what an expression sees, also between two declarations. A lookup is linear, so a scope has at most 5,000 entries |

## Agreement with PostgreSQL 15

The inputs were the 573 bodies in PostgreSQL's regression tests for PL/pgSQL, triggers, domains, row types,
range functions and polymorphism, in pgledger and in the marketplace procedures. No type callback was used.

| Input | Same SQLSTATE and message | Another error | Only PostgreSQL refuses | Only this parser refuses |
|---|---|---|---|---|
| 573 bodies | 572 | 0 | 1 (`plpgsql.extra_errors`) | 0 |
| 13,752 copies with one token deleted, replaced or inserted | 13,037 | 598 | 60 | 57 |

Of the 60, 34 are undefined objects, which need the callback. The 14 of the 57 that were read are all
`x := ;`, which PostgreSQL's grammar takes for an empty select list.

libpg_query's token ends are not used, because the start of the next token is reliable for all kinds.

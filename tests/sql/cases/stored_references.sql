-- Checks that views, defaults, checks and indexes keep their meaning when the objects that they name change.
SET client_min_messages = warning;
CREATE SCHEMA stored;
CREATE SCHEMA stored_other;
SET search_path = stored;
-- Enum labels
CREATE TYPE state AS ENUM ('open', 'paid', 'it''s {odd}');
CREATE TABLE orders (
    id int PRIMARY KEY, state state DEFAULT 'open', history state[] DEFAULT '[0:1]={open,"it''s {odd}"}',
    label text DEFAULT 'paid'::state CHECK (label <> '{column 0}' AND label::state <> 'it''s {odd}')
);
SELECT create_distributed_table('orders', 'id') \g /dev/null
CREATE VIEW open_states AS SELECT 'open'::state AS first, ARRAY['paid']::state[] AS rest;
CREATE VIEW repeated AS SELECT rank() OVER (ORDER BY s = 'open') AS a, count(*) OVER (ORDER BY s = 'open') AS b, pg_typeof(s) = 'state' AS c, 'state[]'::regtype AS d, 'int'::regtype AS e
    FROM unnest('{open,paid}'::state[]) s;
CREATE VIEW missing AS SELECT 'nosuch'::regtype;
CREATE TABLE typed (id serial, name text DEFAULT 'state'::regtype);
ALTER TABLE orders ALTER state TYPE text, ALTER history TYPE text[];
ALTER TYPE state RENAME VALUE 'open' TO 'new';
ALTER TYPE state RENAME VALUE 'paid' TO 'open';
ALTER TYPE state RENAME TO status;
INSERT INTO orders (id) VALUES (1) RETURNING *;
INSERT INTO orders (id, label) VALUES (2, 'it''s {odd}');
SELECT * FROM open_states;
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'orders' AND table_schema = 'stored' ORDER BY 1;
CREATE TABLE copies (extra int, LIKE orders INCLUDING ALL);
INSERT INTO copies (id) VALUES (1) RETURNING *;
SELECT * FROM repeated ORDER BY a;
INSERT INTO typed DEFAULT VALUES RETURNING *;
DROP TABLE typed;
DROP VIEW open_states, repeated;
DROP TYPE status;
DROP TYPE status CASCADE;
INSERT INTO orders (id) VALUES (3) RETURNING *;
INSERT INTO copies (id, label) VALUES (3, 'any') RETURNING *;
DROP TABLE orders, copies;
-- Columns
CREATE TABLE pairs (id int PRIMARY KEY, low int, high int, width int GENERATED ALWAYS AS (high - low) STORED, CHECK (low < high), CONSTRAINT whole CHECK (pairs IS NOT NULL));
CREATE UNIQUE INDEX pair_sums ON pairs ((low + 2 * high)) WHERE low > 0;
ALTER TABLE pairs RENAME low TO swap;
ALTER TABLE pairs RENAME high TO low;
ALTER TABLE pairs RENAME swap TO high;
ALTER TABLE pairs RENAME TO ranges;
INSERT INTO ranges VALUES (1, 1, 5) RETURNING *;
INSERT INTO ranges VALUES (2, 3, 4);
INSERT INTO ranges VALUES (3, 4, 3);
CREATE TABLE shifted (first int, LIKE ranges INCLUDING ALL);
ALTER TABLE ranges DROP CONSTRAINT whole;
CREATE TABLE shifted (first int, LIKE ranges INCLUDING ALL);
INSERT INTO shifted VALUES (0, 1, 1, 5) RETURNING *;
INSERT INTO shifted VALUES (0, 2, 3, 4);
SELECT pg_get_indexdef('pair_sums'::regclass);
DROP TABLE shifted;
-- regclass constants
CREATE VIEW missing AS SELECT 'nosuch'::regclass;
CREATE VIEW missing AS SELECT nextval('nosuch');
CREATE VIEW missing AS SELECT pg_relation_size('nosuch.ranges');
CREATE TABLE missing (name text DEFAULT 'nosuch'::regclass);
CREATE VIEW itself AS SELECT NULL::regclass AS name;
CREATE OR REPLACE VIEW itself AS SELECT 'itself'::regclass AS name;
ALTER VIEW itself RENAME TO renamed;
SELECT * FROM renamed;
DROP VIEW renamed;
CREATE VIEW names AS SELECT 'pair_sums'::regclass AS index_name, 'ranges'::regclass AS table_name, 'pg_class'::regclass AS catalog_name, '{ranges,NULL}'::regclass[] AS list;
CREATE VIEW key_name AS SELECT 'pairs_pkey'::regclass;
CREATE TABLE notes (own text DEFAULT 'notes'::regclass, other text DEFAULT 'ranges'::regclass, third text DEFAULT 'pair_sums'::regclass);
ALTER INDEX pair_sums RENAME TO range_sums;
ALTER TABLE ranges SET SCHEMA stored_other;
ALTER TABLE notes RENAME TO remarks;
SELECT * FROM names, key_name;
INSERT INTO remarks DEFAULT VALUES RETURNING *;
SELECT pg_get_viewdef('names') AS definition \gset
\set ECHO none
CREATE VIEW printed AS :definition
\set ECHO queries
SELECT * FROM printed;
DROP INDEX stored_other.range_sums;
DROP INDEX stored_other.range_sums CASCADE;
SELECT * FROM names;
ALTER TABLE stored_other.ranges DROP CONSTRAINT pairs_pkey;
ALTER TABLE stored_other.ranges DROP CONSTRAINT pairs_pkey CASCADE;
INSERT INTO remarks DEFAULT VALUES RETURNING *;
DROP TABLE stored_other.ranges;
DROP TABLE stored_other.ranges CASCADE;
INSERT INTO remarks DEFAULT VALUES RETURNING *;
-- FROM items
CREATE TABLE items (a int, b int, c int);
CREATE TABLE stored_other.items (a int);
INSERT INTO items VALUES (1, 2, 3);
INSERT INTO stored_other.items VALUES (9);
CREATE VIEW same_aliases (x, y, z) AS SELECT t.* FROM items t (n, n);
CREATE VIEW star_and_row (x, y, z, is_whole) AS SELECT *, t IS NULL FROM items t (n, n);
CREATE VIEW homonyms AS SELECT stored.items.a AS own, stored_other.items.a AS other FROM items, stored_other.items;
CREATE VIEW fields AS SELECT (t).c FROM items t;
ALTER TABLE items ADD d int DEFAULT 4;
ALTER TABLE items RENAME c TO e;
ALTER TABLE items RENAME TO parts;
ALTER TABLE stored_other.items SET SCHEMA stored;
SELECT * FROM same_aliases, star_and_row, homonyms, fields;
SELECT pg_get_viewdef('same_aliases') AS first, pg_get_viewdef('star_and_row') AS second, pg_get_viewdef('homonyms') AS third \gset
\set ECHO none
CREATE VIEW first_printed AS :first
CREATE VIEW second_printed AS :second
CREATE VIEW third_printed AS :third
\set ECHO queries
SELECT * FROM first_printed, second_printed, third_printed;
CREATE TABLE gaps (a int, b int, c int);
INSERT INTO gaps VALUES (1, 2, 3);
CREATE VIEW aliased AS SELECT y, c FROM gaps g (x, y);
ALTER TABLE gaps DROP a;
ALTER TABLE gaps RENAME c TO y;
UPDATE aliased SET y = y * 10 RETURNING *;
SELECT pg_get_viewdef('aliased') AS definition \gset
\set ECHO none
CREATE VIEW aliased_printed AS :definition
\set ECHO queries
SELECT * FROM aliased_printed;
CREATE SCHEMA stored_before;
CREATE TYPE shade AS ENUM ('dark');
CREATE VIEW alias_constants AS SELECT 'stored_before'::regnamespace::text AS namespace, '{stored_before,public}'::regnamespace[]::text AS namespaces, '{shade,int4,NULL}'::regtype[]::text AS types, '-'::regnamespace::text AS none;
CREATE TABLE alias_defaults (id int PRIMARY KEY, namespace oid DEFAULT 'stored_before'::regnamespace);
CREATE TABLE alias_copies (LIKE alias_defaults INCLUDING DEFAULTS);
CREATE VIEW missing_namespace AS SELECT 'stored_missing'::regnamespace::text;
ALTER SCHEMA stored_before RENAME TO stored_after;
ALTER TYPE shade RENAME TO tint;
INSERT INTO alias_defaults VALUES (1) RETURNING namespace::regnamespace;
SELECT * FROM alias_constants;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid IN ('alias_defaults'::regclass, 'alias_copies'::regclass);
RESET search_path;
DROP SCHEMA stored, stored_other, stored_after CASCADE;

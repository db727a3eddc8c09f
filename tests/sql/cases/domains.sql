CREATE SCHEMA domains;
SET search_path = domains;
CREATE DOMAIN code AS varchar(4) CHECK (VALUE ~ '^A');
CREATE DOMAIN quantity AS integer NOT NULL DEFAULT 1 CONSTRAINT positive CHECK (VALUE > 0);
CREATE DOMAIN small_quantity AS quantity CHECK (CASE VALUE % 2 WHEN 0 THEN VALUE < 5 ELSE VALUE < 10 END);
CREATE DOMAIN pair AS integer[] CHECK (cardinality(VALUE) = 2 AND VALUE[1] < VALUE[2]);
CREATE TYPE color AS ENUM ('red', 'green', 'blue');
CREATE DOMAIN warm AS color DEFAULT 'red' CHECK (VALUE <> 'blue');
CREATE SEQUENCE numbers;
CREATE DOMAIN number AS bigint DEFAULT nextval('numbers') CHECK (VALUE > 0);
CREATE DOMAIN code AS text;
CREATE DOMAIN invalid AS integer UNIQUE;
CREATE DOMAIN invalid AS integer CHECK (other > 0);
CREATE DOMAIN invalid AS integer DEFAULT 'x';

-- Casts.
SELECT 'A12345'::code, 9::small_quantity, '{1,2}'::pair, ARRAY[1, 2]::quantity[];
SELECT '{A12345}'::code[];
SELECT '{A12345}'::text::code[];
SELECT 6::small_quantity;
SELECT 0::small_quantity;
SELECT NULL::small_quantity;
SELECT '{1,NULL}'::quantity[];
SELECT ARRAY[[1], [0]]::quantity[];
SELECT ARRAY[2, 1]::pair;
SELECT pg_typeof(q), pg_typeof(q + 1), pg_typeof(coalesce(q, q)), pg_typeof(coalesce(q, 0)),
  pg_typeof(nullif(q, 1)), pg_typeof(ARRAY[q]), pg_typeof((ARRAY[q])[1]), pg_typeof(q::integer)
  FROM (SELECT 1::quantity AS q) AS source;
SELECT * FROM json_to_record('{"q": 0}') AS source (q quantity);

-- Write paths.
CREATE TABLE items (id code PRIMARY KEY, q small_quantity, bounds pair, history quantity[], shade warm);
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO items (id) VALUES ('A1'), ('A2');
INSERT INTO items VALUES ('A3', 3, '{1,2}', '{4,5}', 'green');
INSERT INTO items VALUES ('B4');
INSERT INTO items VALUES ('A12345');
INSERT INTO items VALUES ('A4', NULL);
INSERT INTO items SELECT 'A4', q - 1 FROM items WHERE id = 'A1';
INSERT INTO items SELECT 'A4', nullif(q, 1) FROM items WHERE id = 'A1';
INSERT INTO items SELECT 'A4', q FROM items WHERE false UNION ALL SELECT 'A5', 0;
INSERT INTO items VALUES ('A3', 3) ON CONFLICT (id) DO UPDATE SET q = items.q + excluded.q;
UPDATE items SET q = q - 1 WHERE id = 'A1';
UPDATE items SET q = 0 WHERE id = 'none';
UPDATE items SET id = 'B1' WHERE id = 'A1';
UPDATE items SET bounds[1] = 5 WHERE id = 'A3';
UPDATE items SET bounds[1] = 5, bounds[2] = 6 WHERE id = 'A3';
UPDATE items SET history[1] = 0 WHERE id = 'A3';
UPDATE items SET history = history || 0 WHERE id = 'A3';
UPDATE items SET shade = 'blue';
COPY items (id, q) FROM STDIN;
A5	0
\.
COPY items (id, history) FROM STDIN;
A5	{0}
\.
COPY items (id) FROM STDIN;
A5
\.
PREPARE find_item (code) AS SELECT q FROM items WHERE id = $1;
EXECUTE find_item('A3');
EXECUTE find_item('B3');
CREATE TABLE lines (n number, q quantity DEFAULT NULL, half quantity GENERATED ALWAYS AS (q / 2) STORED,
  item code REFERENCES items ON UPDATE CASCADE);
INSERT INTO lines (q, item) VALUES (2, 'A1') RETURNING n > 0, half;
INSERT INTO lines (q) VALUES (1);
INSERT INTO lines DEFAULT VALUES;
-- A value that has the domain is not tested, so a backup must restore this NULL.
CREATE TABLE unmatched AS SELECT (SELECT q FROM items WHERE false);
CREATE TABLE copied AS SELECT id, q, array_agg(q) AS qs FROM items GROUP BY id;
UPDATE copied SET qs = '{0}';
DROP TABLE copied;
CREATE TABLE copied (LIKE items);
INSERT INTO copied VALUES ('B1');
DROP TABLE copied;
CREATE VIEW doubled AS SELECT id, (q * 2)::small_quantity AS q, 'green'::warm AS shade FROM items;
SELECT * FROM doubled WHERE id = 'A3';
ALTER TABLE items ALTER q SET DEFAULT 2;
CREATE VIEW quantities AS SELECT id, q FROM items;
INSERT INTO quantities VALUES ('A7') RETURNING q;
SELECT * FROM items ORDER BY id;

-- Changes.
ALTER TABLE items ADD extra quantity;
ALTER TABLE items ADD invalid quantity DEFAULT 0;
ALTER TABLE items ADD plain integer DEFAULT 0;
ALTER TABLE items ALTER plain TYPE quantity;
ALTER DOMAIN code ADD CHECK (VALUE <> 'A2');
ALTER DOMAIN code ADD CHECK (VALUE <> 'A2') NOT VALID;
UPDATE items SET id = id, q = 2 WHERE id = 'A2';
INSERT INTO lines (q, item) VALUES (2, 'A2');
EXECUTE find_item('A2');
ALTER DOMAIN code VALIDATE CONSTRAINT code_check1;
ALTER DOMAIN code RENAME CONSTRAINT code_check1 TO not_second;
ALTER DOMAIN code DROP CONSTRAINT missing;
ALTER DOMAIN pair SET NOT NULL;
ALTER DOMAIN quantity ADD CHECK (VALUE < 100);
ALTER DOMAIN quantity DROP CONSTRAINT positive;
ALTER DOMAIN small_quantity SET DEFAULT -3;
ALTER DOMAIN small_quantity RENAME TO amount;
ALTER TYPE color RENAME VALUE 'red' TO 'crimson';
INSERT INTO items (id) VALUES ('A6') RETURNING *, pg_typeof(q);
COMMENT ON DOMAIN code IS 'An account';
COMMENT ON CONSTRAINT not_second ON DOMAIN code IS 'Reserved';

-- Stored expressions obey constraints that are added or dropped later.
CREATE DOMAIN level AS integer;
CREATE TABLE levels (n integer CHECK (n::level IS NOT NULL), initial level DEFAULT 0,
  computed level GENERATED ALWAYS AS (n - 1) STORED);
ALTER DOMAIN level ADD CONSTRAINT nonzero CHECK (VALUE <> 0);
INSERT INTO levels VALUES (2);
INSERT INTO levels VALUES (1, 1);
INSERT INTO levels VALUES (0, 1);
ALTER DOMAIN level DROP CONSTRAINT nonzero;
INSERT INTO levels VALUES (0), (1);

-- Catalogs.
ALTER DOMAIN amount DROP CONSTRAINT small_quantity_check;
ALTER DOMAIN pair DROP CONSTRAINT pair_check;
ALTER DOMAIN warm SET DEFAULT 'green';
-- psql does not sort the checks of a domain, and `code` has two.
\dD [^c]*
SELECT conname, pg_get_constraintdef(oid, true) FROM pg_constraint WHERE contypid = 'code'::regtype ORDER BY 1;
\dT
\dd
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
  WHERE attrelid IN ('items'::regclass, 'doubled'::regclass) AND attnum > 0 ORDER BY attrelid, attnum;
SELECT typname, typtype, typcategory, typlen, typnotnull, typbasetype::regtype, typtypmod, typinput, typoutput
  FROM pg_type WHERE typname IN ('code', 'amount', 'pair', '_pair', '_code') ORDER BY 1;
SELECT column_name, is_nullable, data_type, character_maximum_length, domain_name, udt_name
  FROM information_schema.columns WHERE table_name = 'items' ORDER BY ordinal_position;
SELECT domain_name, data_type, domain_default, udt_name FROM information_schema.domains
  WHERE domain_schema = current_schema ORDER BY 1;
SELECT domain_name, constraint_name, check_clause FROM information_schema.domain_constraints
  JOIN information_schema.check_constraints USING (constraint_schema, constraint_name)
  WHERE domain_name = 'code' ORDER BY 2;

-- Dependencies.
ALTER TYPE code ADD VALUE 'a';
DROP DOMAIN color;
DROP DOMAIN quantity;
DROP SEQUENCE numbers;
DROP TYPE color;
SET client_min_messages = warning;
DROP TYPE color CASCADE;
DROP DOMAIN quantity CASCADE;
SELECT * FROM items ORDER BY id;
SELECT to_regtype('amount'), to_regtype('warm'), to_regclass('doubled');
DROP SCHEMA domains CASCADE;

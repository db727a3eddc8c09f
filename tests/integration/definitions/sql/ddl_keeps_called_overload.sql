CREATE FUNCTION is_valid(numeric) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
CREATE FUNCTION scale_up(numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 10';
CREATE TABLE items (id int PRIMARY KEY, amount int, other int, scaled numeric GENERATED ALWAYS AS (scale_up(amount)) STORED, d numeric DEFAULT scale_up(1));
CREATE INDEX ON items (scale_up(amount));
INSERT INTO items VALUES (1, -1, 1);
ALTER TABLE items ADD CONSTRAINT early CHECK (is_valid(amount)) NOT VALID;
CREATE DOMAIN quantity AS int;
CREATE TABLE stock (count quantity, other int);
INSERT INTO stock VALUES (-1, 1);
ALTER DOMAIN quantity ADD CONSTRAINT early CHECK (is_valid(VALUE)) NOT VALID;
CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT true';
CREATE FUNCTION scale_up(int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 1000';
\echo same statement
BEGIN; ALTER TABLE items ADD CHECK (is_valid(other)), VALIDATE CONSTRAINT early; ROLLBACK;
ALTER TABLE items ADD CHECK (is_valid(other) AND scale_up(other) > 0);
\echo validate
BEGIN; ALTER TABLE items VALIDATE CONSTRAINT early; ROLLBACK;
\echo domain
BEGIN; ALTER DOMAIN quantity VALIDATE CONSTRAINT early; ROLLBACK;
ALTER TABLE stock ADD CHECK (is_valid(other));
BEGIN; ALTER DOMAIN quantity VALIDATE CONSTRAINT early; ROLLBACK;
ALTER DOMAIN quantity ADD CONSTRAINT late CHECK (is_valid(VALUE));
BEGIN; ALTER DOMAIN quantity VALIDATE CONSTRAINT early; ROLLBACK;
UPDATE items SET amount = 2;
ALTER TABLE items VALIDATE CONSTRAINT early;
\echo rewrite
ALTER TABLE items ALTER id TYPE bigint, ADD r float DEFAULT random();
SELECT amount, scaled FROM items;
ALTER TABLE items ALTER d TYPE numeric(10,1);
INSERT INTO items VALUES (2, 3, 1) RETURNING scaled, d;
ALTER TABLE items ALTER other TYPE int USING scale_up(other) / 100;
SELECT other FROM items;
\echo like
CREATE TABLE copies (LIKE items INCLUDING ALL);
INSERT INTO copies VALUES (2, 3, 1) RETURNING scaled, d;
INSERT INTO copies VALUES (3, -3, 1) RETURNING scaled, d;
SELECT id FROM copies WHERE scale_up(amount::numeric) = 30;
SELECT id FROM copies WHERE scale_up(amount) = 3000;
\echo retype
ALTER TABLE items DROP scaled;
ALTER TABLE items ALTER amount TYPE smallint;
INSERT INTO items VALUES (3, -3, 1);
ALTER TABLE items ALTER amount TYPE int;
INSERT INTO items VALUES (4, -3, 1);
ALTER TABLE items ALTER d TYPE int;
INSERT INTO items VALUES (5, 3, 1) RETURNING d;
SELECT FROM create_distributed_table('copies', 'id');
SELECT scaled FROM copies;
ALTER TABLE copies RENAME amount TO total;
INSERT INTO copies VALUES (3, -3, 1) RETURNING scaled, d;
ALTER TABLE copies ADD g numeric GENERATED ALWAYS AS (scale_up(other)) STORED, ADD h numeric DEFAULT scale_up(2);
SELECT scaled, g, h FROM copies;

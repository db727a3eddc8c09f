CREATE SCHEMA type_dependencies;
SET search_path = type_dependencies;
SET client_min_messages = warning;

-- Only an index uses the type.
CREATE DOMAIN positive AS integer CHECK (VALUE > 0);
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TYPE pair AS (a integer, b integer);
CREATE TABLE orders (id integer PRIMARY KEY, amount integer);
SELECT create_distributed_table('orders', 'id') \g /dev/null
INSERT INTO orders VALUES (1, 1);
CREATE INDEX amounts ON orders ((amount::positive));
CREATE INDEX CONCURRENTLY pairs ON orders ((ROW(id, amount)::pair));
CREATE INDEX paid_orders ON orders (id) WHERE CASE WHEN amount > 1 THEN 'paid'::state END = 'paid';
REINDEX INDEX CONCURRENTLY pairs;
ALTER DOMAIN positive RENAME TO quantity;
ALTER DOMAIN quantity ADD CONSTRAINT small CHECK (VALUE < 10);
ALTER TYPE state RENAME VALUE 'paid' TO 'settled';
INSERT INTO orders VALUES (2, 10);
INSERT INTO orders VALUES (2, 2);
SELECT id FROM orders WHERE amount::quantity = 2;
DROP DOMAIN quantity;
DROP TYPE pair;
DROP TYPE state;
DROP TYPE quantity, pair, state CASCADE;
SELECT indexname FROM pg_indexes WHERE schemaname = current_schema;

-- A cascade reaches a view through the row type, and again through the dropped column.
CREATE TABLE audit (id integer, old_order orders);
CREATE VIEW old_orders AS SELECT old_order FROM audit;
DROP TABLE orders CASCADE;
SELECT to_regclass('old_orders');
SELECT * FROM audit;

-- A cascade returns to the domain through the sequence that the dropped column owns.
CREATE SEQUENCE numbers;
CREATE DOMAIN number AS bigint DEFAULT nextval('numbers');
CREATE TABLE invoices (id integer, number number);
CREATE TABLE receipts (id integer, number number);
ALTER SEQUENCE numbers OWNED BY invoices.number;
BEGIN;
DROP DOMAIN number CASCADE;
SELECT to_regclass('numbers'), to_regtype('number');
SELECT * FROM invoices, receipts;
ROLLBACK;
BEGIN;
DROP TABLE invoices CASCADE;
SELECT * FROM receipts;
ROLLBACK;
BEGIN;
ALTER TABLE invoices DROP number CASCADE;
SELECT * FROM invoices, receipts;
ROLLBACK;
DROP SEQUENCE numbers CASCADE;
SELECT * FROM invoices, receipts;

-- LIKE copies the attributes of a composite type, and does not depend on it.
CREATE DOMAIN currency AS char(3) CHECK (VALUE <> 'GBP');
CREATE TYPE price AS (unused date, amount numeric(8, 2), currency currency, note text COLLATE "C");
ALTER TYPE price DROP ATTRIBUTE unused;
COMMENT ON COLUMN price.amount IS 'Net';
CREATE TABLE prices (id integer, LIKE price INCLUDING ALL);
CREATE TABLE currencies (LIKE currency);
DROP TYPE price;
INSERT INTO prices VALUES (1, 1.005, 'EUR') RETURNING *, col_description('prices'::regclass, 2);
INSERT INTO prices VALUES (2, 1, 'GBP');
DROP SCHEMA type_dependencies CASCADE;

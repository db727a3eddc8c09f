-- MERGE, and other syntax, keeps its meaning in the stored and the printed text of an unquoted body.
SET client_min_messages = warning;
CREATE SCHEMA merge_bodies;
SET search_path = merge_bodies, public;
CREATE TYPE size AS (width int, height int);
CREATE TABLE stock (id int PRIMARY KEY, amount int DEFAULT 7, tags int[], size size, serial_number int GENERATED ALWAYS AS IDENTITY);
SELECT create_distributed_table('stock', 'id') \g /dev/null
CREATE TABLE deliveries (id int, change int);
CREATE TABLE counters (count int DEFAULT 5);
INSERT INTO stock (id, amount) VALUES (1, 10), (2, 20), (3, 30), (4, 40);
INSERT INTO deliveries VALUES (1, 1), (2, -20), (3, 0), (4, 4), (5, 5), (6, NULL);
CREATE PROCEDURE apply_deliveries(factor int) BEGIN ATOMIC
  WITH scaled AS (SELECT id, change * factor AS change FROM deliveries)
  MERGE INTO ONLY stock s USING scaled JOIN deliveries d USING (id) ON s.id = d.id
  WHEN MATCHED AND amount + scaled.change = 0 THEN DELETE
  WHEN MATCHED AND d.change = 0 THEN DO NOTHING
  WHEN MATCHED AND s.id = 4 THEN UPDATE SET (amount, tags) = (DEFAULT, ARRAY[factor])
  WHEN MATCHED THEN UPDATE SET amount = amount + scaled.change, tags[2] = factor, size.width = 3
  WHEN NOT MATCHED AND d.change IS NULL THEN INSERT (id, tags[1], serial_number) OVERRIDING SYSTEM VALUE VALUES (id, factor, 100)
  WHEN NOT MATCHED THEN INSERT VALUES (id, scaled.change);
  MERGE INTO counters USING (SELECT factor AS value) v ON count = value WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;
END;
BEGIN;
CALL apply_deliveries(1);
SELECT id, amount, tags, size, serial_number = 100 FROM stock ORDER BY id;
SELECT * FROM counters;
ROLLBACK;
ALTER TABLE stock DROP amount;
ALTER TABLE deliveries DROP change;
DROP TABLE counters;
-- Later columns capture no name.
ALTER TABLE deliveries ADD amount int, ADD factor int;
ALTER TABLE counters ADD value int DEFAULT 0;
BEGIN;
CALL apply_deliveries(1);
SELECT id, amount, tags, size FROM stock ORDER BY id;
ROLLBACK;
\set ECHO none
SELECT pg_get_functiondef('apply_deliveries'::regproc) \gexec
\set ECHO queries
CALL apply_deliveries(1);
SELECT id, amount, tags, size FROM stock ORDER BY id;
SELECT * FROM counters;
CREATE TABLE events (id int, day int) PARTITION BY RANGE (day);
CREATE TABLE first_events PARTITION OF events DEFAULT;
INSERT INTO events VALUES (1, 1);
CREATE FUNCTION describe_events(text) RETURNS text BEGIN ATOMIC
  DELETE FROM ONLY events;
  SELECT concat_ws(' ', (SELECT count(*) FROM ONLY events), tableoid::regclass, ctid IS NULL, B'101' | X'F'::bit(3), int4range(id, 3),
    to_tsvector('english', $1), $1 COLLATE "en-x-icu" < 'RUNS', '1/A'::pg_lsn + 1) FROM events;
END;
SELECT describe_events('running');
\set ECHO none
SELECT pg_get_functiondef('describe_events'::regproc) \gexec
\set ECHO queries
SELECT describe_events('running');
CREATE VIEW own_events AS SELECT count(*) FROM ONLY events;
\set ECHO none
SELECT pg_get_viewdef('own_events') \gexec
\set ECHO queries
DROP SCHEMA merge_bodies CASCADE;

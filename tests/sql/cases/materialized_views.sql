-- Materialized views: refreshes, dependencies, privileges and catalogs.
SET client_min_messages = warning;
CREATE TABLE sales (id int PRIMARY KEY, event_id int, amount numeric(8, 2), note text);
SELECT create_distributed_table('sales', 'id') \g /dev/null
INSERT INTO sales SELECT id, id % 3, id * 1.5, 'n' FROM generate_series(1, 60) id;
CREATE FUNCTION add_tax(numeric) RETURNS numeric IMMUTABLE RETURN $1 * 1.2;
CREATE FUNCTION negate_key(int) RETURNS int IMMUTABLE RETURN -$1;
CREATE VIEW large_sales AS SELECT id, event_id, amount FROM sales WHERE amount > 10;
CREATE MATERIALIZED VIEW totals (event) AS
    SELECT event_id, count(*) AS sale_count, add_tax(sum(amount)) AS total FROM large_sales GROUP BY 1 WITH NO DATA;
CREATE MATERIALIZED VIEW IF NOT EXISTS totals AS SELECT 1;
CREATE MATERIALIZED VIEW totals AS SELECT 1;
CREATE VIEW best AS SELECT max(total) FROM totals;
CREATE MATERIALIZED VIEW stacked AS SELECT * FROM best WITH NO DATA;
CREATE UNIQUE INDEX ON totals (negate_key(event));
SELECT * FROM totals;
SELECT * FROM best;
COPY (TABLE totals) TO STDOUT;
CREATE TABLE copied AS TABLE totals;
REFRESH MATERIALIZED VIEW stacked;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews WHERE schemaname = current_schema ORDER BY 1;
REFRESH MATERIALIZED VIEW totals;
REFRESH MATERIALIZED VIEW stacked;
DELETE FROM sales WHERE event_id = 0;
SELECT * FROM totals, stacked ORDER BY 1;
PREPARE read_totals AS SELECT * FROM totals ORDER BY 1;
BEGIN;
INSERT INTO sales VALUES (100, NULL, 77);
REFRESH MATERIALIZED VIEW totals;
EXECUTE read_totals;
ROLLBACK;
EXECUTE read_totals;

REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
CREATE UNIQUE INDEX totals_event ON totals (event);
CREATE UNIQUE INDEX totals_count ON totals (sale_count, total);
UPDATE sales SET event_id = NULL WHERE id = 10;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
EXECUTE read_totals;
SELECT total FROM totals WHERE event = 2;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals WITH NO DATA;
INSERT INTO sales VALUES (101, 7, 20), (102, 8, 20);
REFRESH MATERIALIZED VIEW totals;
EXECUTE read_totals;
DROP INDEX totals_count;
SELECT create_distributed_table('totals', 'event') \g /dev/null
DELETE FROM sales WHERE event_id IS NULL;
DO $$ BEGIN REFRESH MATERIALIZED VIEW totals; REFRESH MATERIALIZED VIEW CONCURRENTLY totals; END $$;
EXECUTE read_totals;

INSERT INTO totals VALUES (9, 9, 9);
UPDATE totals SET total = 0;
WITH removed AS (DELETE FROM totals RETURNING 1) SELECT * FROM removed;
COPY totals FROM STDIN;
\.
TRUNCATE totals;
ALTER TABLE totals ADD COLUMN extra int;
CREATE TABLE children (event int REFERENCES totals (event));
REFRESH MATERIALIZED VIEW sales;
DROP TABLE totals;
DROP VIEW totals;
DROP MATERIALIZED VIEW sales;
DROP MATERIALIZED VIEW missing;
DROP MATERIALIZED VIEW IF EXISTS missing;
CREATE TEMPORARY TABLE drafts (id int);
CREATE MATERIALIZED VIEW from_drafts AS TABLE drafts;

CREATE MATERIALIZED VIEW grouped AS SELECT id, note, 'x' AS literal FROM sales GROUP BY id;
ALTER TABLE sales DROP CONSTRAINT sales_pkey;
ALTER TABLE sales ALTER note TYPE varchar(9);
ALTER TABLE sales DROP note;
ALTER TABLE sales RENAME note TO remark;
ALTER TABLE sales ADD extra int;
ALTER MATERIALIZED VIEW grouped RENAME note TO label;
ALTER MATERIALIZED VIEW grouped RENAME TO labels;
ALTER MATERIALIZED VIEW labels SET (fillfactor = 90);
COMMENT ON MATERIALIZED VIEW labels IS 'all labels';
REFRESH MATERIALIZED VIEW labels;
ANALYZE labels;
SELECT * FROM labels ORDER BY id LIMIT 2;
SELECT relname, relkind, relispopulated, relhasrules, obj_description(oid) FROM pg_class
    WHERE relnamespace = current_schema::regnamespace AND relkind IN ('r', 'm') ORDER BY 1;
SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema ORDER BY 1;
SELECT tablename FROM pg_tables WHERE schemaname = current_schema ORDER BY 1;

ALTER TABLE sales DROP remark CASCADE;
DROP FUNCTION negate_key CASCADE;
DROP FUNCTION add_tax;
DROP VIEW large_sales;
REFRESH MATERIALIZED VIEW stacked WITH NO DATA;
SELECT matviewname, ispopulated FROM pg_matviews WHERE schemaname = current_schema ORDER BY 1;
DROP TABLE sales CASCADE;
SELECT count(*) FROM pg_matviews WHERE schemaname = current_schema;
DROP FUNCTION add_tax;

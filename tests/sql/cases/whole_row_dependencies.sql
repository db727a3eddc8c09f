-- A view, a body or a policy depends only on those fields of a whole row that it selects.
SET client_min_messages = warning;
CREATE SCHEMA whole_rows;
SET search_path = whole_rows, public;
CREATE ROLE row_reader;
GRANT USAGE ON SCHEMA whole_rows TO row_reader;
CREATE TYPE address AS (city text, fax text);
CREATE TABLE buyers (a int, tenant int PRIMARY KEY, b int, home address, fax text, name text, c int, d int);
SELECT create_distributed_table('buyers', 'tenant') \g /dev/null
INSERT INTO buyers SELECT 0, n, 0, ROW('Oslo', 'none')::address, 'f', 'buyer ' || n, 0, 0 FROM generate_series(1, 3) n;
GRANT SELECT ON buyers TO row_reader;
CREATE FUNCTION is_own(buyer buyers) RETURNS bool STABLE LANGUAGE sql AS 'SELECT buyer.tenant = 2';
CREATE FUNCTION get_label(buyer buyers) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN upper(buyer.name); END';
ALTER TABLE buyers ENABLE ROW LEVEL SECURITY;
CREATE POLICY everyone ON buyers USING (true);
CREATE POLICY by_function ON buyers AS RESTRICTIVE USING (is_own(buyers));
CREATE POLICY beside_field ON buyers AS RESTRICTIVE USING (is_own(buyers.*) AND (home).fax = 'none');
CREATE POLICY by_document ON buyers AS RESTRICTIVE USING (to_jsonb(buyers) ->> 'tenant' = '2' AND (tenant, 1) < (3, 1));
CREATE POLICY by_field ON buyers AS RESTRICTIVE USING ((coalesce(buyers)).tenant = 2);
CREATE POLICY by_subquery ON buyers AS RESTRICTIVE USING ((SELECT is_own(buyers)));
CREATE VIEW labels AS SELECT tenant, get_label(buyers), (home).fax FROM buyers;
CREATE VIEW names AS SELECT (buyer).name FROM (SELECT buyers AS buyer FROM buyers) s;
CREATE VIEW nested_names AS SELECT ((array_agg(buyers ORDER BY tenant))[1]).name FROM buyers;
CREATE VIEW outer_labels AS SELECT n, get_label(r) FROM (VALUES (1), (9)) v (n) LEFT JOIN buyers r ON tenant = n;
CREATE FUNCTION get_first_label() RETURNS text RETURN (SELECT get_label(r) FROM buyers r WHERE tenant = 1);
CREATE FUNCTION get_first_name() RETURNS text RETURN (SELECT (s.r).name FROM (SELECT r FROM buyers r WHERE tenant = 1) s);
ALTER TABLE buyers DROP a;
ALTER TABLE buyers DROP b CASCADE;
ALTER TABLE buyers DROP fax CASCADE;
ALTER TABLE buyers ALTER c TYPE bigint;
ALTER TABLE buyers DROP name;
ALTER TABLE buyers ADD fax int;
SELECT policyname FROM pg_policies WHERE schemaname = 'whole_rows' ORDER BY 1;
SET ROLE row_reader;
SELECT tenant, name FROM buyers;
RESET ROLE;
SELECT * FROM labels ORDER BY 1;
SELECT * FROM names ORDER BY 1;
SELECT * FROM nested_names;
SELECT * FROM outer_labels ORDER BY 1;
SELECT get_first_label(), get_first_name();
-- A field keeps its column when an earlier one is dropped and the names change.
DROP FUNCTION get_first_label, get_first_name;
CREATE VIEW last_values AS SELECT (buyer).d FROM (SELECT buyers AS buyer FROM buyers) s;
UPDATE buyers SET d = tenant * 10;
ALTER TABLE buyers DROP c;
ALTER TABLE buyers RENAME d TO c;
SELECT * FROM last_values ORDER BY 1;
\set ECHO none
SELECT 'CREATE VIEW copied_values AS ' || pg_get_viewdef('last_values') \gexec
\set ECHO queries
SELECT * FROM copied_values ORDER BY 1;
ALTER TABLE buyers DROP c;
-- An expansion selects all fields.
CREATE VIEW expanded AS SELECT (buyer).* FROM (SELECT buyers AS buyer FROM buyers) s;
ALTER TABLE buyers DROP fax;
DROP VIEW expanded;
-- Checks and indexes.
CREATE TABLE sellers (note text, id int, rating int);
CREATE FUNCTION get_rating(seller sellers) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT seller.rating';
ALTER TABLE sellers ADD CHECK (get_rating(sellers) > 0);
ALTER TABLE sellers DROP note CASCADE;
INSERT INTO sellers VALUES (1, 0);
INSERT INTO sellers VALUES (0, 1);
CREATE INDEX ratings ON sellers (get_rating(sellers));
ALTER TABLE sellers ADD code int DEFAULT 1, ADD note text;
ALTER TABLE sellers ALTER code TYPE bigint;
ALTER TABLE sellers DROP id CASCADE;
INSERT INTO sellers VALUES (2, 2);
SELECT * FROM sellers WHERE get_rating(sellers) = 1;
SELECT 'ratings'::regclass;
DROP SCHEMA whole_rows CASCADE;
DROP ROLE row_reader;

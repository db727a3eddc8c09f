-- Checks that the definition of a view with `*` over ambiguous names omits columns added later.
SET client_min_messages = warning;
DROP TABLE IF EXISTS crates, pallets CASCADE;
CREATE TABLE crates (id integer PRIMARY KEY, weight integer);
CREATE TABLE pallets (id integer, height integer);
INSERT INTO crates VALUES (1, 2);
INSERT INTO pallets VALUES (1, 4);
CREATE VIEW aliased_join (a, b, c, d) AS SELECT loads.* FROM (crates CROSS JOIN pallets) loads;
CREATE VIEW merged_join (a, b, c, d, e) AS
    SELECT * FROM crates FULL JOIN pallets USING (id), crates other;
CREATE VIEW repeated_alias (a, b) AS SELECT * FROM crates other (weight) UNION SELECT 1, 2;
CREATE VIEW aliased_columns AS SELECT d FROM (crates CROSS JOIN pallets) loads (a, b, c, d);
CREATE VIEW whole_rows AS SELECT row_to_json(crates.*) AS crate FROM crates
    WHERE EXISTS (SELECT FROM crates other GROUP BY other.id HAVING other.weight > 0);
ALTER TABLE crates ADD COLUMN depth integer DEFAULT 99;
ALTER TABLE crates RENAME weight TO mass;
-- The results of the definitions are compared, not their layout.
\set ECHO none
SELECT pg_get_viewdef('aliased_join') \gexec
SELECT pg_get_viewdef('merged_join') \gexec
SELECT pg_get_viewdef('repeated_alias') \gexec
SELECT pg_get_viewdef('aliased_columns') \gexec
SELECT pg_get_viewdef('whole_rows') \gexec
DROP TABLE crates, pallets CASCADE;

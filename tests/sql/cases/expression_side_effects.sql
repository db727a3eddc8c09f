-- Checks when subqueries with side effects run, and currval in RETURNING.
SET client_min_messages = warning;
CREATE TABLE effect_items (id serial PRIMARY KEY, code bigserial, name text);
SELECT create_distributed_table('effect_items', 'id') \g /dev/null
CREATE SEQUENCE effect_numbers START 500;
SELECT setval('effect_items_code_seq', 70), nextval('effect_numbers');
INSERT INTO effect_items (name) VALUES ('a'), ('b') RETURNING id, currval('effect_items_id_seq'), currval(pg_get_serial_sequence('effect_items', 'code')), lastval(), currval('effect_numbers');
INSERT INTO effect_items (code, name) SELECT nextval('effect_numbers'), 'c' FROM generate_series(1, 2) RETURNING id, currval('public.effect_numbers');
INSERT INTO effect_items (name) VALUES ('n' || nextval('effect_numbers')) RETURNING name, currval('effect_numbers');
UPDATE effect_items SET code = nextval('effect_numbers') RETURNING code = currval('effect_numbers');
SELECT CASE WHEN id < 0 THEN (SELECT setval('effect_numbers', 1)) END FROM effect_items;
SELECT coalesce(id, (SELECT setval('effect_numbers', 1))) FROM effect_items ORDER BY 1;
SELECT count(*) FROM effect_items WHERE id > 0 OR id IN (SELECT setval('effect_numbers', 1));
SELECT count(*) FROM effect_items WHERE id > 0 OR EXISTS (SELECT WHERE setval('effect_numbers', 1) > 0);
SELECT (SELECT setval('effect_numbers', 1)) FROM effect_items WHERE id < 0;
WITH reset AS (SELECT setval('effect_numbers', 1)) SELECT CASE WHEN id < 0 THEN (TABLE reset) END FROM effect_items;
UPDATE effect_items SET code = (SELECT setval('effect_numbers', 1)) WHERE id = 0;
SELECT nextval('effect_numbers');
SELECT CASE WHEN id > 1 THEN (SELECT nextval('effect_numbers')) END FROM effect_items ORDER BY id;
UPDATE effect_items SET code = (SELECT nextval('effect_numbers')) RETURNING code;
SELECT nextval('effect_numbers');
SELECT id, nextval('effect_numbers') FROM effect_items ORDER BY id LIMIT 1 OFFSET 2;
SELECT nextval('effect_numbers') FROM effect_items OFFSET 4;
SELECT DISTINCT ON (name) name, nextval('effect_numbers') FROM effect_items ORDER BY name;
DROP TABLE effect_items;
DROP SEQUENCE effect_numbers;

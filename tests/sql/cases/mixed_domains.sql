-- The type of an expression that mixes a domain, or an array of one, with other values.
SET client_min_messages = warning;
CREATE SCHEMA mixed_domains;
SET search_path = mixed_domains, public;
CREATE DOMAIN cents AS int CHECK (VALUE >= 0);
CREATE DOMAIN price_list AS cents[];
CREATE FUNCTION to_units(cents) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 100';
CREATE FUNCTION to_units(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION get_first(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE TABLE items (id int PRIMARY KEY, price cents, prices cents[], list price_list, numbers int[], totals bigint[]);
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO items VALUES (1, 500, '{500}', '{500}', '{500}', '{500}');
SELECT pg_typeof(coalesce(prices, '{1}')), pg_typeof(coalesce(prices, numbers)), pg_typeof(coalesce(numbers, prices)),
  pg_typeof(coalesce(prices, totals)), pg_typeof(coalesce(list, NULL)), pg_typeof(coalesce(price, '1')) FROM items;
SELECT to_units((CASE WHEN id = 1 THEN numbers ELSE prices END)[1]), to_units((CASE WHEN id = 1 THEN prices ELSE numbers END)[1]),
  to_units((greatest(prices, '{1}'))[1]), to_units((nullif(list, '{1}'))[1]), to_units((ARRAY[prices, '{1}'])[1][1]) FROM items;
SELECT to_units((prices || '{1}')[1]), to_units((prices || price)[1]), to_units((prices || 1)[1]), to_units((array_append(prices, '1'))[1]),
  to_units((get_first(prices, numbers))[1]), to_units(lag(price, 0, '1') OVER ()), to_units(lag(price, 0, 1) OVER ()) FROM items;
SELECT to_units(value[1]) FROM (SELECT prices FROM items UNION ALL SELECT '{100}') s (value) ORDER BY 1;
SELECT to_units(value[1]) FROM (VALUES ('{100}'), (ARRAY[200::cents])) s (value) ORDER BY 1;
SELECT to_units((ARRAY(SELECT price FROM items))[1]), to_units((nullif('{100}', prices))[1]) FROM items;
SELECT coalesce(NULL::cents[], '{-1}');
SELECT coalesce(NULL::cents[], ARRAY[-id]) FROM items;
SELECT array_append(prices, '-1') FROM items;
SELECT prices || -1, prices = '{500}', array_position(prices, '1') FROM items;

-- A domain over an array of a domain also tests the elements.
CREATE DOMAIN quantity AS int NOT NULL CHECK (VALUE > 0);
CREATE DOMAIN quantities AS quantity[];
CREATE DOMAIN few_quantities AS quantities CHECK (cardinality(VALUE) < 3);
CREATE TYPE shipment AS (counts quantities);
CREATE TABLE pallets (id int PRIMARY KEY, counts quantities, top_counts few_quantities, raw_counts int[]);
SELECT create_distributed_table('pallets', 'id') \g /dev/null
SELECT '{1}'::quantities, NULL::quantities, '{1,2}'::few_quantities;
SELECT '{0}'::quantities;
SELECT '{NULL}'::quantities;
SELECT ARRAY[0]::few_quantities;
SELECT '{1,2,3}'::few_quantities;
SELECT '({0})'::shipment;
SELECT json_populate_record(NULL::shipment, '{"counts": [0]}');
INSERT INTO pallets VALUES (1, '{1}', '{1}', '{0}');
INSERT INTO pallets VALUES (2, '{0}');
UPDATE pallets SET counts = raw_counts;
UPDATE pallets SET top_counts[1] = id - 1;
COPY pallets (id, top_counts) FROM STDIN;
3	{0}
\.
ALTER TABLE pallets ALTER raw_counts TYPE quantities;
DO $$ DECLARE counts quantities; BEGIN counts := ARRAY[0]; END $$;
SELECT * FROM pallets;
DROP SCHEMA mixed_domains CASCADE;

CREATE TYPE pair AS (id int, label text);
CREATE DOMAIN checked_pair AS pair;
CREATE TABLE items AS SELECT 1 AS id, NULL::text AS label, ROW(1, NULL)::pair AS item;
SELECT ROW(1, NULL)::pair IN (ROW(1, NULL)::pair), ROW(1, NULL)::pair NOT IN (ROW(1, NULL)::pair);
SELECT ROW(1, NULL) IN (ROW(1, NULL)::pair), ROW(1, NULL)::pair IN (ROW(1, NULL)), (1, 'a')::pair IN ((1, 'a')::pair);
SELECT (id, label)::pair IN ((id, label)::pair, (2, label)::pair), (id, label)::pair IN ((1, NULL)::pair, (2, label)::pair) FROM items;
SELECT (1, NULL)::pair IN ((1, NULL)::pair, (2, NULL)), (1, NULL) IN ((1, NULL)::pair, (2, NULL)::pair);
-- These compare whole values, in which NULL equals NULL.
SELECT (1, NULL)::pair = (1, NULL)::pair, (1, NULL)::pair IN ((1, NULL)::pair, (2, NULL)::pair);
SELECT item IN ((1, NULL)::pair), (1, NULL)::pair IN (item), (1, NULL)::pair IN ('(1,)'::pair) FROM items;
SELECT (1, NULL)::checked_pair IN ((1, NULL)::checked_pair), (1, NULL)::text IN ((1, NULL)::text);

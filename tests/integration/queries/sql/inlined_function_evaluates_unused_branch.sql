CREATE TABLE t (id int PRIMARY KEY);
INSERT INTO t VALUES (1), (2), (3);
CREATE SEQUENCE s;
CREATE FUNCTION choose_value(x int, y bigint, z bigint) RETURNS bigint LANGUAGE sql
  AS 'SELECT CASE WHEN x IN (1, 2) THEN y ELSE z END';
SELECT choose_value(id, 0, nextval('s')) FROM t WHERE id = 1;
SELECT nextval('s');
SELECT choose_value(id, 0, (SELECT u.id FROM t u WHERE u.id > t.id)) FROM t WHERE id = 1;
CREATE FUNCTION choose_listed(x int, y bigint) RETURNS bigint RETURN CASE WHEN x = ANY ('{1,2}') THEN 0 ELSE y END;
CREATE FUNCTION add_prefix(a text, b text) RETURNS text IMMUTABLE RETURN 'x' || coalesce(a, b);
CREATE FUNCTION get_first(a int, b bigint) RETURNS int RETURN a;
SELECT choose_listed(id, nextval('s')), add_prefix('a', nextval('s')::text), get_first(id, id + nextval('s')) FROM t ORDER BY id;
UPDATE t SET id = get_first(id, id + nextval('s'));
SELECT last_value FROM s;
-- All elements of a list run.
SELECT 3 IN (nextval('s'), nextval('s')), NULL::int IN (nextval('s'), nextval('s')), 7 = ANY (ARRAY[nextval('s'), nextval('s')]);
SELECT last_value FROM s;

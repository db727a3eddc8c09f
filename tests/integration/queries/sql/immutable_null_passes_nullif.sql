CREATE SEQUENCE ids;
SELECT nextval('ids');
CREATE TABLE items AS SELECT 1 AS id;
CREATE FUNCTION get_null() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE FUNCTION get_one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION get_stable_one() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION add_one(a int) RETURNS int IMMUTABLE STRICT RETURN a + 1;
-- These omit the call.
SELECT nextval('ids') + nullif(get_null(), 1);
SELECT nextval('ids') + nullif(get_one(), 1);
SELECT nextval('ids') + nullif(1, get_one()) * 2;
SELECT nextval('ids') + nullif(nullif(get_one(), 2), get_one());
SELECT nextval('ids') + CASE get_one() WHEN 2 THEN 2 END;
SELECT nextval('ids') + add_one(get_null());
SELECT nextval('ids') > 0 AND get_one() BETWEEN 2 AND 3;
SELECT nextval('ids') > 0 OR CASE get_one() WHEN 1 THEN true END;
SELECT last_value FROM ids;
-- These make it.
SELECT nextval('ids') + nullif(get_one(), 2);
SELECT nextval('ids') + nullif(get_one(), id) FROM items;
SELECT nextval('ids') + nullif(get_one(), get_stable_one());
SELECT nextval('ids') + nullif(get_stable_one(), get_one());
SELECT nextval('ids') + CASE id WHEN 2 THEN get_one() END FROM items;
SELECT nextval('ids') + add_one(get_one());
SELECT CASE id WHEN 1 THEN nextval('ids') + nullif(get_one(), 2) + nullif(id, 2) END FROM items;
SELECT nextval('ids') > 0 AND (nullif(get_one(), 2), 1) < (0, 1);
SELECT last_value FROM ids;

CREATE SEQUENCE ids;
CREATE TABLE items (id int PRIMARY KEY, code bigint);
SELECT create_distributed_table('items', 'id');
INSERT INTO items VALUES (0, 100), (1, NULL), (2, 200);
CREATE FUNCTION nvl(a anyelement, b anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce(a, b)';
CREATE FUNCTION iif(c bool, a int, b int) RETURNS int IMMUTABLE RETURN CASE WHEN c THEN a ELSE b END;
CREATE FUNCTION log_call(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (n); RETURN n; END';
CREATE TABLE calls (n int, position serial);
CREATE VIEW call_list AS SELECT array_agg(n ORDER BY position) FROM calls;

UPDATE items SET code = nvl(code, nextval('ids'));
SELECT * FROM items ORDER BY id;
SELECT last_value FROM ids;
SELECT iif(id > 0, (id + 1) * (id + 2) * (id + 3) / id, -1) FROM items ORDER BY id;
SELECT iif(id = 1, log_call(1), log_call(2)) FROM items WHERE id = 1;
SELECT * FROM iif(false, log_call(3), log_call(4));
SELECT iif(true, iif(false, log_call(5), log_call(6)), log_call(7));
CREATE FUNCTION subtract_first(a int, b int, unread int) RETURNS int RETURN b - a;
SELECT subtract_first(log_call(8), log_call(9), log_call(10));
TABLE call_list;
DELETE FROM calls;

-- These calls evaluate each argument once, before the body.
CREATE FUNCTION double_first(a int, b int) RETURNS int RETURN a + a;
CREATE FUNCTION get_first_strictly(a int, b int) RETURNS int STRICT RETURN a;
CREATE FUNCTION get_first_with_path(a int, b int) RETURNS int SET search_path = public RETURN a;
CREATE FUNCTION get_first_with_clock(a int, b int) RETURNS int IMMUTABLE RETURN a + (now() IS NULL)::int;
CREATE FUNCTION get_first_in_block(a int, b int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN a; END';
SELECT 'control', double_first(log_call(1), log_call(2)), get_first_strictly(log_call(3), log_call(4)),
  get_first_with_path(log_call(5), log_call(6)), get_first_with_clock(log_call(7), log_call(8)),
  get_first_in_block(log_call(9), log_call(10));
SELECT 'control', * FROM call_list;

CREATE SEQUENCE ids;
CREATE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT NULL::int FROM generate_series(1, 1)';
SELECT nextval('ids') + get_offset();
SELECT nextval('ids');
-- The NULL passes casts, nested operators and strict functions.
CREATE FUNCTION add_values(a bigint, b bigint) RETURNS bigint STRICT IMMUTABLE RETURN a + b;
SELECT nextval('ids') * (nextval('ids') + (id + get_offset()::bigint)) FROM generate_series(1, 2) id;
SELECT add_values(nextval('ids') + 1, coalesce(get_offset(), NULL));
SELECT nextval('ids');
-- Other results, and the NULL of a call with a column, remove no call.
CREATE FUNCTION get_value(a int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT a FROM generate_series(1, 1)';
SELECT get_value(100) - nextval('ids') * get_value(10);
SELECT nextval('ids') + get_value(nullif(id, 1)) FROM generate_series(1, 2) id;

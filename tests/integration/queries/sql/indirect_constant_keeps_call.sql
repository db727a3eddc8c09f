CREATE SEQUENCE ids;
CREATE FUNCTION is_enabled() RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT false FROM generate_series(1, 1)';
CREATE FUNCTION add_strictly(a int, b int) RETURNS int STRICT RETURN a + b;
SELECT nextval('ids') > 0 AND is_enabled(), nextval('ids') + add_strictly(1, NULL), nullif(NULL::bigint, nextval('ids'));
SELECT nextval('ids');

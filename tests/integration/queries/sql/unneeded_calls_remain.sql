CREATE SEQUENCE ids;
CREATE FUNCTION list_ids() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT nextval(''ids'') FROM generate_series(1, 3)';
SELECT list_ids() LIMIT 1;
CREATE FUNCTION nvl(a bigint, b bigint) RETURNS bigint RETURN coalesce(a, b);
REVOKE EXECUTE ON FUNCTION nvl FROM PUBLIC;
SELECT nvl(1, nextval('ids'));
SELECT last_value FROM ids;

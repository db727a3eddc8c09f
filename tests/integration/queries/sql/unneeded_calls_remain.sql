CREATE SEQUENCE ids;
CREATE FUNCTION list_ids() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT nextval(''ids'') FROM generate_series(1, 3)';
SELECT * FROM (SELECT list_ids()) numbers LIMIT 1;
SELECT last_value FROM ids;
CREATE FUNCTION double_value(a bigint) RETURNS bigint RETURN a * 2;
CREATE FUNCTION double_or_default(a bigint, b bigint) RETURNS bigint RETURN coalesce(double_value(a), b);
SELECT double_or_default(1, nextval('ids'));
SELECT last_value FROM ids;

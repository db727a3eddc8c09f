CREATE SEQUENCE ids;
CREATE FUNCTION list_ids() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT nextval(''ids'') FROM generate_series(1, 3)';
SELECT * FROM (SELECT list_ids()) numbers LIMIT 1;
SELECT id + 10 FROM (SELECT * FROM (SELECT list_ids() AS id) numbers) copies LIMIT 2;
SELECT * FROM (SELECT list_ids() OFFSET 1) numbers LIMIT 1;
SELECT * FROM (SELECT list_ids() AS id) numbers WHERE id > 7 LIMIT 1;
SELECT last_value FROM ids;

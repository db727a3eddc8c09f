CREATE TABLE t (id int PRIMARY KEY);
INSERT INTO t VALUES (1), (2), (3);
CREATE SEQUENCE s;
CREATE FUNCTION choose_value(x int, y bigint, z bigint) RETURNS bigint LANGUAGE sql
  AS 'SELECT CASE WHEN x IN (1, 2) THEN y ELSE z END';
SELECT choose_value(id, 0, nextval('s')) FROM t WHERE id = 1;
SELECT nextval('s');
SELECT choose_value(id, 0, (SELECT u.id FROM t u WHERE u.id > t.id)) FROM t WHERE id = 1;

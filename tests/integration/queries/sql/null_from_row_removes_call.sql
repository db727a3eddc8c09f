CREATE TABLE calls (id int);
CREATE FUNCTION log_call(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (id); RETURN id; END';
CREATE TYPE pair AS (x int, y int);
SELECT log_call(1) + CASE WHEN (1, 1) IS NULL THEN 1 END;
SELECT x + log_call(2) FROM (SELECT (ROW(NULL, log_call(3))::pair).x) q;
-- The control.
SELECT log_call(4) + CASE WHEN random() > 2 THEN 1 END;
SELECT string_agg(id::text, ',' ORDER BY id) FROM calls WHERE id <> 3;

CREATE TYPE pair AS (id int, label text);
CREATE TYPE single AS (id int);
CREATE PROCEDURE get_pair(INOUT result pair) LANGUAGE sql AS 'SELECT ROW(1, ''a''::text)';
CREATE PROCEDURE get_single(OUT result single) LANGUAGE sql AS 'SELECT ROW(7)';
CALL get_pair(NULL);
CALL get_single(NULL);

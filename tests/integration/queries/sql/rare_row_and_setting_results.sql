CREATE TYPE pair AS (id int, label text);
CREATE FUNCTION get_row_type() RETURNS text RETURN (SELECT pg_typeof(p)::text FROM unnest(ARRAY[(1, 'a')::pair]) p);
SELECT get_row_type();
SELECT ROW(1, NULL)::pair IN (ROW(1, NULL)::pair);
CREATE FUNCTION set_style() RETURNS void SET DateStyle = German LANGUAGE plpgsql AS 'BEGIN SET DateStyle = SQL; END';
SELECT set_style();
SHOW DateStyle;

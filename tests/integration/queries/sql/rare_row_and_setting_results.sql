CREATE TYPE pair AS (id int, label text);
CREATE FUNCTION get_row_type() RETURNS text RETURN (SELECT pg_typeof(p)::text FROM unnest(ARRAY[(1, 'a')::pair]) p);
SELECT get_row_type();

CREATE TABLE calls (id int);
CREATE FUNCTION record_call(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (id) RETURNING id';
CREATE FUNCTION is_either(x int, a int, b int) RETURNS bool LANGUAGE sql AS 'SELECT x IN (a, b)';
CREATE FUNCTION is_listed(x int, b int) RETURNS bool LANGUAGE sql AS 'SELECT x = ANY (ARRAY[1, b])';
-- PostgreSQL does not inline this one, because text || int is STABLE.
CREATE FUNCTION format_label(a int, b int) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'x' || a$$;
SELECT is_either(1, record_call(1), record_call(2));
SELECT is_listed(1, record_call(3));
SELECT format_label(1, record_call(4));
-- Control: no element matches.
SELECT is_either(0, record_call(5), record_call(6));
SELECT array_agg(id ORDER BY id) FROM calls;

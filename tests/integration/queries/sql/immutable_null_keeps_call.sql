CREATE SEQUENCE ids;
CREATE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT NULL::int FROM generate_series(1, 1)';
SELECT nextval('ids') + get_offset();
SELECT nextval('ids');

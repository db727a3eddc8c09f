CREATE TYPE pair AS (x int, y int);
CREATE FUNCTION log_call(id int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
  PERFORM set_config('app.calls', current_setting('app.calls') || id, false); RETURN id; END$$;
CREATE FUNCTION list_calls(expression text) RETURNS text LANGUAGE plpgsql AS $$DECLARE result text; BEGIN
  PERFORM set_config('app.calls', '', false);
  EXECUTE 'SELECT ' || expression INTO result;
  RETURN format('%s: %s, calls %s', expression, coalesce(result, 'NULL'), current_setting('app.calls')); END$$;
CREATE FUNCTION get_null() RETURNS int IMMUTABLE RETURN NULL::int;
SELECT list_calls(expression) FROM (VALUES
  ($$log_call(1) + CASE WHEN '(1,1)'::pair IS NULL THEN 1 END$$),
  ('log_call(1) < 0 OR (1, 1) IS NOT NULL'),
  ('log_call(1) > 0 AND (1, 1) > (1, 2)'),
  ('log_call(1) > 0 AND (1, 1) = (1, 2)'),
  ('log_call(1) > 0 AND ROW(1) > ROW(1)'),
  ('(log_call(1), 1) IS NULL'),
  ('(log_call(1), log_call(2))::pair IS NULL'),
  ('log_call(1) + (ROW(NULL, log_call(2))::pair).x'),
  ('(log_call(1), get_null()) < (1, log_call(2))'),
  ('(log_call(1), get_null() + log_call(2)) < (1, log_call(3))'),
  ('log_call(1) > 0 AND (1, get_null() + log_call(2)) < (1, 2)'),
  ('get_null() IN (log_call(1), log_call(2))')) cases(expression);

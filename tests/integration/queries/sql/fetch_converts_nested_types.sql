CREATE TYPE state AS ENUM ('open');
CREATE TYPE pair AS (a int, b state);
DECLARE held CURSOR WITH HOLD FOR
  SELECT ARRAY[(id, 'open')::pair], ROW('open'::state, (id, 'open')::pair), ARRAY[ROW('open'::state)], NULL::pair
  FROM generate_series(1, 3) AS id;
FETCH held;
ALTER TYPE state RENAME VALUE 'open' TO 'new';
ALTER TYPE pair ADD ATTRIBUTE c int;
FETCH held;
CREATE FUNCTION fetch_text(name refcursor) RETURNS text LANGUAGE plpgsql
  AS 'DECLARE item record; BEGIN FETCH name INTO item; RETURN item::text; END';
SELECT fetch_text('held');

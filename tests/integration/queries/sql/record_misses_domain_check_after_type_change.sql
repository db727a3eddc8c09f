CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN checked_pair AS pair;
CREATE TABLE items (id int PRIMARY KEY, d checked_pair);
INSERT INTO items VALUES (1, ROW(1, 'x'));
DO $$DECLARE r record; BEGIN
  SELECT * INTO r FROM items;
  ALTER TYPE pair RENAME ATTRIBUTE b TO c;  -- Without this statement, the check applies.
  ALTER DOMAIN checked_pair ADD CHECK ((VALUE).a < 5);
  r.d := ROW(7, 'y');
  RAISE NOTICE '%', r;
END$$;

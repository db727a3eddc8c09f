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

DO $$DECLARE r record; BEGIN
  SELECT id, d, ARRAY[d] AS list, ROW(d) AS nested INTO r FROM items;
  ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE e int;
  ALTER DOMAIN checked_pair ADD CHECK ((VALUE).e IS DISTINCT FROM 9);
  INSERT INTO items VALUES (2, r.d), (3, r.list[1]);
  r.d := ROW(2, 8);
  INSERT INTO items VALUES (4, r.d);
  BEGIN
    r.d := ROW(2, 9);
  EXCEPTION WHEN check_violation THEN
    INSERT INTO items VALUES (5, r.d);
  END;
END$$;
SELECT * FROM items ORDER BY id;

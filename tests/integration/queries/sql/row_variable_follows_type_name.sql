CREATE SCHEMA first; CREATE SCHEMA second;
CREATE TYPE first.pair AS (x int);
CREATE TYPE second.pair AS (y text, z text);
CREATE TABLE public.results (position serial, value text);
SET search_path = first, public;
-- Without DDL on its type, a variable keeps it.
DO $$ DECLARE item pair;
BEGIN
  SET LOCAL search_path = second, public;
  CREATE TABLE first.staging (i int);
  item := ROW(1);
  INSERT INTO results (value) VALUES (to_json(item));
END $$;
DO $$ DECLARE item pair;
BEGIN
  SET LOCAL search_path = second, public;
  ALTER TYPE first.pair ADD ATTRIBUTE w int;
  item := ROW(1, 2);
  INSERT INTO results (value) VALUES (to_json(item));
END $$;
DO $$ DECLARE item staging;
BEGIN
  DROP TABLE staging;
  CREATE TABLE staging (k text, l int);
  SELECT 'x', 2 INTO item;
  INSERT INTO results (value) VALUES (to_json(item));
END $$;
DO $$ DECLARE item staging%ROWTYPE := ROW('old', 1);
BEGIN
  ALTER TABLE staging RENAME TO old_staging;
  CREATE TABLE staging AS SELECT 1 AS m, 'new' AS n;
  INSERT INTO results (value) VALUES (item.k);
  FOR item IN SELECT * FROM staging LOOP
    INSERT INTO results (value) VALUES (to_json(item));
  END LOOP;
END $$;
DO $$ BEGIN
  DROP TABLE staging;
  CREATE TABLE staging (o text, p int);
  DECLARE item staging;
  BEGIN
    item.o := 'x';
    INSERT INTO results (value) VALUES (to_json(item));
  END;
END $$;
SELECT value FROM results ORDER BY position;

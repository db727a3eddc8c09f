CREATE TYPE pair AS (low int, high int);
CREATE DOMAIN small_pair AS pair CONSTRAINT is_small CHECK ((VALUE).low < 100);
CREATE TABLE pairs (value small_pair);
INSERT INTO pairs VALUES ('(1,2)');
DO $$
DECLARE item record;
BEGIN
  SELECT value INTO item FROM pairs;
  ALTER DOMAIN small_pair ADD CHECK ((VALUE).high < 50);
  item.value := (1, 60);
  INSERT INTO pairs VALUES (item.value);
END $$;
SELECT * FROM pairs ORDER BY 1;
DO $$
DECLARE item record;
BEGIN
  SELECT value INTO item FROM pairs;
  ALTER DOMAIN small_pair DROP CONSTRAINT is_small;
  item.value := (600, 1);
END $$;

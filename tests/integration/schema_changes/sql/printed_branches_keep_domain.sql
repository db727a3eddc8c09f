CREATE DOMAIN cents AS int;
CREATE DOMAIN code AS varchar(5);
CREATE FUNCTION to_units(cents) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 100';
CREATE FUNCTION to_units(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION to_units(code) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 5';
CREATE FUNCTION to_units(varchar) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 500';
-- Returns whether a row passes the check, then the same after a type change and from the printed text.
CREATE FUNCTION test_check(condition text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text := ''; definition text;
BEGIN
  CREATE TABLE items (kind int, price cents, sale_price cents, label code);
  EXECUTE format('ALTER TABLE items ADD CONSTRAINT c CHECK ((%s) AND kind > 0)', condition);
  FOR step IN 1..3 LOOP
    IF step = 2 THEN ALTER TABLE items ALTER kind TYPE bigint; END IF;
    IF step = 3 THEN
      SELECT pg_get_constraintdef(oid) INTO definition FROM pg_constraint WHERE conname = 'c';
      EXECUTE 'ALTER TABLE items DROP CONSTRAINT c, ADD ' || definition;
    END IF;
    BEGIN
      EXECUTE 'INSERT INTO items VALUES (1, 500, 500, ''a'')';
      result := result || 't';
    EXCEPTION WHEN check_violation THEN result := result || 'f';
    END;
  END LOOP;
  DROP TABLE items;
  RETURN result;
END $$;
SELECT 'control', test_check('to_units(price) = 5');
SELECT test_check('to_units(CASE kind WHEN 1 THEN price ELSE sale_price END) = 5');
SELECT test_check('to_units(CASE kind WHEN 1 THEN price END) = 5');
SELECT test_check('to_units(CASE WHEN kind = 1 THEN price ELSE sale_price END) = 5');
SELECT test_check('to_units(CASE WHEN kind = 1 THEN price ELSE 0 END) = 5');
SELECT test_check('to_units(coalesce(sale_price, price)) = 5');
SELECT test_check('to_units(coalesce(label, label)) = 5');
SELECT test_check('to_units(coalesce(price, NULL)) = 5');
SELECT test_check('to_units(greatest(sale_price, price)) = 5');
SELECT test_check('to_units((ARRAY[coalesce(price, price)])[1]) = 5');
SELECT test_check('500 = ANY (ARRAY[price, sale_price])');
SELECT test_check('coalesce(sale_price, price) + 1 = 501');
SELECT test_check('CASE kind WHEN 1 THEN ROW(price, label) END IS NOT NULL');
SELECT test_check('CASE WHEN kind = 1 THEN ROW(price, label) END IS NOT NULL');

CREATE DOMAIN cents AS int CHECK (VALUE >= 0);
CREATE FUNCTION describe(amount cents) RETURNS text LANGUAGE sql AS $$ SELECT 'cents' $$;
CREATE FUNCTION describe(amount int) RETURNS text LANGUAGE sql AS $$ SELECT 'int' $$;
CREATE FUNCTION split(total int, OUT amount cents, OUT rest int) LANGUAGE sql AS 'SELECT total, 0';
CREATE FUNCTION list_splits(total int) RETURNS TABLE (amount cents, rest int) LANGUAGE plpgsql
  AS 'BEGIN RETURN QUERY SELECT total::cents, 0; END';
CREATE FUNCTION try_copy(form text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE original record; copy record;
BEGIN
  SELECT 1::cents AS amount, 2 AS rest INTO original;
  CASE form
    WHEN 'assignment' THEN copy := original;
    WHEN 'subquery' THEN copy := (SELECT source FROM (SELECT 1::cents AS amount) source);
    WHEN 'call' THEN copy := split(1);
    WHEN 'set' THEN SELECT * INTO copy FROM list_splits(1);
    WHEN 'coalesce' THEN copy := coalesce(original, original);
  END CASE;
  BEGIN
    copy.amount := -1;
  EXCEPTION WHEN check_violation THEN RETURN 'refused ' || describe(copy.amount);
  END;
  RETURN 'accepted ' || describe(copy.amount);
END $$;
SELECT form, try_copy(form)
  FROM unnest('{assignment,subquery,call,set,coalesce}'::text[]) form;
SELECT * FROM split(-1);
SELECT describe(amount), pg_typeof(amount) FROM split(1);
SELECT describe((split(1)).amount);
DO $$ DECLARE copy record; BEGIN copy := ROW(1::cents); copy.f1 := -1; END $$;
-- A record that is mixed with one of other field types gets no constraint from it.
SELECT ROW(1::cents) > ROW(-1), ARRAY[ROW(1::cents), ROW(-1)], CASE WHEN random() < 0 THEN ROW(1::cents) ELSE ROW(-1) END;
SELECT ROW(1::cents) UNION ALL SELECT ROW(-1);
SELECT array_append(ARRAY[ROW(1::cents)], ROW(-1)), coalesce(NULL, ROW(1::cents), ROW(-1));
WITH RECURSIVE steps (step, pair) AS (
  SELECT 1, ROW(1::cents) UNION ALL SELECT step + 1, ROW(-1) FROM steps WHERE step < 2) SELECT * FROM steps;
SELECT * FROM unnest(ARRAY[ROW(1::cents)]) AS fields (f1 cents);
-- The copy follows a change of the domain.
DO $$ DECLARE original record; copy record;
BEGIN
  SELECT 1::cents AS amount INTO original;
  copy := original;
  ALTER DOMAIN cents ADD CHECK (VALUE < 10);
  copy.amount := 10;
END $$;

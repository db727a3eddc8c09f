CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE FUNCTION compute_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION compute_fee(positive) RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION compute_tax(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE items (price int);
CREATE VIEW fees AS SELECT compute_fee(price) FROM items;
CREATE VIEW taxes AS SELECT compute_tax(price) FROM items;
CREATE FUNCTION is_definition_stable(view_name text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  definition text;
BEGIN
  FOR restore_count IN 1..2 LOOP
    definition := pg_get_viewdef(view_name::regclass);
    IF definition NOT LIKE 'CREATE%' THEN
      definition := format('CREATE OR REPLACE VIEW %I AS %s', view_name, definition);
    END IF;
    EXECUTE definition;
  END LOOP;
  RETURN position(pg_get_viewdef(view_name::regclass) IN definition) > 0;
END $$;
SELECT is_definition_stable('fees');
SELECT 'control', is_definition_stable('taxes');

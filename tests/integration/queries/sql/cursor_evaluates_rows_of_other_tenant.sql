CREATE TABLE attributes (id int PRIMARY KEY, tenant text, value text);
INSERT INTO attributes VALUES (1, 'other', 'secret'), (2, 'own', '5');
CREATE VIEW own_attributes AS SELECT * FROM attributes WHERE tenant = current_setting('app.tenant');
SET app.tenant = 'own';
-- Control: the same query without a cursor.
SELECT id FROM own_attributes WHERE value::int > 0;
DO $$
DECLARE item record;
BEGIN
  FOR item IN SELECT id FROM attributes WHERE tenant = current_setting('app.tenant') AND value::int > 0 LOOP
    PERFORM set_config('app.result', item.id::text, false);
  END LOOP;
END $$;
SELECT current_setting('app.result', true);
BEGIN;
DECLARE items CURSOR FOR SELECT id FROM own_attributes WHERE value::int > 0;
FETCH ALL items;
ROLLBACK;

CREATE TABLE items (id int PRIMARY KEY, tenant int, owner text);
INSERT INTO items SELECT id, 1, current_user FROM generate_series(1, 3) id;
CREATE VIEW tenant_items AS SELECT * FROM items WHERE tenant = current_setting('app.tenant')::int;
CREATE FUNCTION get_tenant() RETURNS int STABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN current_setting('app.tenant'); END $$;
BEGIN;
SET app.tenant = 1;
DECLARE plain CURSOR FOR SELECT 'plain' FROM items WHERE tenant >= current_setting('app.tenant')::int;
DECLARE viewed CURSOR FOR SELECT 'viewed' FROM tenant_items;
DECLARE called CURSOR FOR SELECT 'called' FROM items WHERE id > 0 AND tenant = get_tenant() LIMIT 5;
DECLARE computed CURSOR FOR SELECT 'computed' FROM items WHERE id / id = get_tenant();
DECLARE united CURSOR FOR SELECT 'united' FROM tenant_items UNION ALL SELECT 'united' FROM tenant_items;
DECLARE held CURSOR WITH HOLD FOR SELECT 'held' FROM tenant_items;
-- A condition without columns is evaluated once.
DECLARE once CURSOR FOR SELECT 'once' FROM items WHERE get_tenant() = 1;
FETCH plain; FETCH viewed; FETCH called; FETCH computed; FETCH united; FETCH held; FETCH once;
SET app.tenant = 4;
SELECT 'changed';
FETCH ALL plain; FETCH ALL viewed; FETCH ALL called; FETCH ALL computed; FETCH ALL united; FETCH ALL held; FETCH ALL once;
COMMIT;

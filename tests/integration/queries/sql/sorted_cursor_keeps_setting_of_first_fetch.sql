CREATE TABLE items (id int PRIMARY KEY, tenant text);
INSERT INTO items SELECT id, 't' || id % 2 FROM generate_series(1, 12) id;
-- With these statistics, PostgreSQL sorts the rows instead of scanning the primary key.
ANALYZE items;
BEGIN;
SET LOCAL app.tenant = 't1';
DECLARE items CURSOR FOR SELECT id FROM items WHERE tenant = current_setting('app.tenant') ORDER BY id;
FETCH 2 items;
SET LOCAL app.tenant = 't0';
FETCH 2 items;
ROLLBACK;

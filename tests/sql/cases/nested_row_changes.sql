-- A statement fails with 27000 if one of its functions has changed a row that it modifies.
CREATE TABLE items (id int PRIMARY KEY, amount int DEFAULT 0, code int UNIQUE);
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO items SELECT n, 0, n FROM generate_series(1, 5) n;
CREATE FUNCTION update_item(int) RETURNS int LANGUAGE plpgsql AS
  'BEGIN UPDATE items SET amount = amount + 1 WHERE id = $1; RETURN 7; END';
CREATE FUNCTION delete_item(int) RETURNS int LANGUAGE plpgsql AS
  'BEGIN DELETE FROM items WHERE id = $1; RETURN 7; END';
CREATE FUNCTION move_item(int) RETURNS int LANGUAGE plpgsql AS
  'BEGIN UPDATE items SET id = id + 100 WHERE id = $1; RETURN 7; END';
UPDATE items SET amount = update_item(id);
UPDATE items SET amount = update_item(id) WHERE id = 1;
UPDATE items SET amount = update_item(1) WHERE id = 1;
UPDATE items SET amount = amount + (SELECT update_item(1)) WHERE id = 1;
UPDATE items SET amount = delete_item(id) WHERE code = 2;
UPDATE items SET amount = move_item(id);
UPDATE items SET id = update_item(id) WHERE id = 3;
UPDATE items SET amount = 1 WHERE update_item(id) = 7;
UPDATE items SET amount = n FROM update_item(4) n;
DELETE FROM items WHERE update_item(id) = 7;
DELETE FROM items WHERE delete_item(id) = 7;
DELETE FROM items WHERE id = (SELECT move_item(5) - 2);
UPDATE items SET amount = update_item(2) WHERE id = 1;
UPDATE items SET amount = 3 WHERE id = 3 RETURNING update_item(id);
TABLE items ORDER BY id;
DROP TABLE items;
DROP FUNCTION update_item, delete_item, move_item;

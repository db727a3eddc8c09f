CREATE TABLE buyers (buyer_id int PRIMARY KEY, email text UNIQUE);
CREATE TABLE orders (order_id int PRIMARY KEY, buyer_id int);
SELECT create_distributed_table('buyers', 'buyer_id') \gset
CREATE VIEW buyer_orders AS SELECT order_id, email FROM orders JOIN buyers USING (buyer_id);
CREATE FUNCTION insert_buyer_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO orders VALUES (NEW.order_id, (SELECT buyer_id FROM buyers WHERE email = NEW.email));
  RETURN NEW;
END $$;
CREATE TRIGGER insert_buyer_order INSTEAD OF INSERT ON buyer_orders FOR EACH ROW EXECUTE FUNCTION insert_buyer_order();
INSERT INTO buyers VALUES (1, 'ann@example.com');
INSERT INTO buyer_orders VALUES (10, 'ann@example.com');
SELECT 'control', buyer_id FROM orders WHERE order_id = 10;
WITH buyer AS (INSERT INTO buyers VALUES (2, 'bob@example.com') RETURNING email)
INSERT INTO buyer_orders SELECT 20, email FROM buyer;
SELECT 'buyer of order', buyer_id FROM orders WHERE order_id = 20;
-- A write of the trigger leaves an entry without a row, so no row can have that email any more.
CREATE VIEW erasure_requests AS SELECT buyer_id FROM buyers WHERE email IS NULL;
CREATE FUNCTION erase_email() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN UPDATE buyers SET email = NULL WHERE buyer_id = NEW.buyer_id; RETURN NEW; END';
CREATE TRIGGER erase_email INSTEAD OF INSERT ON erasure_requests FOR EACH ROW EXECUTE FUNCTION erase_email();
WITH guest AS (INSERT INTO buyers VALUES (3, 'cy@example.com') RETURNING buyer_id)
INSERT INTO erasure_requests SELECT buyer_id FROM guest;
SELECT 'rows with email', count(*) FROM buyers WHERE email || '' = 'cy@example.com';
INSERT INTO buyers VALUES (4, 'cy@example.com') RETURNING 'inserted', buyer_id;

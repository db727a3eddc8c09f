SET client_min_messages = error;
CREATE ROLE feed_connector;
CREATE TABLE orders (order_id int PRIMARY KEY);
INSERT INTO orders VALUES (1), (2), (3);
DROP OWNED BY feed_connector;
SELECT 'control', count(*) FROM orders;
-- The role has objects of other kinds with the table's name, and a publication without a namesake.
CREATE PUBLICATION orders FOR TABLE orders;
CREATE PUBLICATION other_changes;
CREATE FUNCTION orders() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE SCHEMA orders AUTHORIZATION feed_connector;
CREATE TABLE orders.orders (id serial);
CREATE DOMAIN orders.amount AS int;
CREATE VIEW orders.totals AS SELECT count(*) FROM orders.orders;
GRANT CREATE ON DATABASE :"DBNAME" TO feed_connector;
ALTER PUBLICATION orders OWNER TO feed_connector;
ALTER PUBLICATION other_changes OWNER TO feed_connector;
ALTER FUNCTION orders OWNER TO feed_connector;
ALTER TABLE orders.orders OWNER TO feed_connector;
ALTER DOMAIN orders.amount OWNER TO feed_connector;
-- Another role's view depends on the role's table.
DROP OWNED BY feed_connector;
ALTER VIEW orders.totals OWNER TO feed_connector;
DROP OWNED BY feed_connector;
SELECT 'orders', count(*) FROM orders;
SELECT 'publications', count(*) FROM pg_publication;
SELECT 'functions', count(*) FROM pg_proc WHERE proname = 'orders';
SELECT 'schemas', count(*) FROM pg_namespace WHERE nspname = 'orders';
DROP ROLE feed_connector;

CREATE DOMAIN cents AS int;
CREATE FUNCTION to_units(cents) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 100';
CREATE FUNCTION to_units(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE TABLE items (price cents, prices cents[], CHECK (to_units((coalesce(prices, ARRAY[price]))[1]) >= 10));
ALTER TABLE items ALTER price TYPE int;
INSERT INTO items VALUES (500, NULL);
SELECT count(*) FROM items;
SELECT to_units((coalesce(ARRAY[500::cents], '{1}'))[1]);

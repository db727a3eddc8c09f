CREATE SEQUENCE calls;
CREATE FUNCTION get_null() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TABLE items (id int PRIMARY KEY, amount int);
INSERT INTO items VALUES (1, NULL), (2, 4), (3, 5), (4, 6);
SELECT count(*) FROM items WHERE (1, NULL::int, nextval('calls')) < (id, get_null(), 3);
SELECT nextval('calls');
-- Only the row whose amount is 5 needs the call.
SELECT id, (amount, nextval('calls')) < (5, 100) FROM items ORDER BY id;
SELECT id FROM items WHERE (amount, nextval('calls')) >= (5, 100) ORDER BY id;
SELECT id FROM items WHERE NOT (0, amount, nextval('calls')) > (0, 5, 0) ORDER BY id;
SELECT nextval('calls');

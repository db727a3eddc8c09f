-- A new column does not capture a parameter, and a literal ignores the caller's TimeZone.
CREATE TABLE holds (hold_id int PRIMARY KEY, buyer_id int);
INSERT INTO holds VALUES (1, 10), (2, 20), (3, 30);
CREATE PROCEDURE release_hold(owner_id int) BEGIN ATOMIC DELETE FROM holds WHERE buyer_id = owner_id; END;
CALL release_hold(10);
SELECT 'control', array_agg(hold_id ORDER BY hold_id) FROM holds;
ALTER TABLE holds ADD COLUMN owner_id int;
UPDATE holds SET owner_id = buyer_id;
CALL release_hold(20);
SELECT 'holds', array_agg(hold_id ORDER BY hold_id) FROM holds;
SET timezone = 'UTC';
CREATE FUNCTION is_on_sale(sale_time timestamptz) RETURNS boolean RETURN sale_time >= '2027-03-01 09:00';
SELECT 'control', is_on_sale('2027-03-01 05:00Z');
SET timezone = 'Asia/Tokyo';
SELECT 'on sale', is_on_sale('2027-03-01 05:00Z');

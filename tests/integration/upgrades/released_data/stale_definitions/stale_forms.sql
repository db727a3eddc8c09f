-- What release 0.4 stored wrongly. Its backups fail after these statements.
SET search_path = shop;
CREATE TABLE orders (id int PRIMARY KEY, quantity int, cents int);
CREATE TABLE refunds (id int);
INSERT INTO orders VALUES (1, 2, 100), (2, 2, 100);
CREATE FUNCTION record_refund() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO shop.refunds VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER record_refund AFTER UPDATE ON orders FOR EACH ROW
    WHEN (NEW.cents > OLD.cents) EXECUTE FUNCTION record_refund();
ALTER TABLE orders ADD note text;
CREATE TYPE rating AS (stars int, level level);
CREATE TABLE reviews (old_level level, rating rating CHECK ((rating).level IS NOT NULL));
CREATE INDEX ON reviews (((rating).level));
ALTER TABLE reviews DROP old_level;
CREATE FUNCTION get_currency() RETURNS text LANGUAGE sql AS $$SELECT 'EUR'$$;
CREATE DOMAIN currency AS text DEFAULT get_currency();
CREATE DOMAIN payout_currency AS currency;
CREATE TABLE payouts (currency payout_currency);
CREATE TABLE rates (fee int);
CREATE FUNCTION get_fee() RETURNS int RETURN (SELECT fee FROM rates);
ALTER TABLE rates DROP fee;
CREATE VIEW open_orders AS SELECT id FROM orders;
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE FUNCTION record_attempt() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO shop.refunds VALUES (0); RETURN NULL; END';
CREATE SEQUENCE attempts;
CREATE TRIGGER skip_row INSTEAD OF INSERT ON open_orders FOR EACH ROW EXECUTE FUNCTION skip_row();
CREATE TRIGGER record_attempt BEFORE INSERT ON open_orders
    WHEN (get_currency() = 'EUR' AND 'low' < 'high'::level AND nextval('attempts') > 0)
    EXECUTE FUNCTION record_attempt();
CREATE OR REPLACE VIEW open_orders AS SELECT id, cents FROM orders;
CREATE TABLE moves (amount int, fee int, note text);
CREATE TABLE large_moves (amount int);
CREATE FUNCTION record_move() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO shop.large_moves VALUES (1); RETURN NULL; END';
CREATE TRIGGER record_move AFTER INSERT ON moves FOR EACH ROW
    WHEN ((NEW).amount > 100 AND (NEW.*).note <> '("new")."fee"') EXECUTE FUNCTION record_move();
CREATE TABLE parts AS SELECT 1 AS id;
CREATE TABLE labels AS SELECT 'outer' AS label;
CREATE FUNCTION list_parts() RETURNS SETOF parts LANGUAGE sql AS 'SELECT * FROM shop.parts';
CREATE VIEW part_labels AS SELECT (SELECT label FROM list_parts()) FROM labels;
ALTER TABLE parts ADD label text DEFAULT 'later';

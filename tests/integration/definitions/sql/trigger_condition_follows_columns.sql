-- Each way to name a column or a row in WHEN keeps its meaning, and its objects are dependencies.
CREATE TABLE items (id int PRIMARY KEY, price int, note text);
CREATE TABLE firings (name text);
CREATE SEQUENCE numbers;
INSERT INTO items VALUES (1, 10, 'a');
CREATE FUNCTION record_firing() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO firings VALUES (TG_NAME); RETURN NULL; END';
CREATE FUNCTION halve(numeric) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 2; END';
CREATE TRIGGER field AFTER UPDATE ON items FOR EACH ROW
  WHEN ((NEW).price > (OLD.*).price) EXECUTE FUNCTION record_firing();
CREATE TRIGGER notation AFTER UPDATE ON items FOR EACH ROW
  WHEN (price(NEW) > price(OLD)) EXECUTE FUNCTION record_firing();
CREATE TRIGGER nested AFTER UPDATE ON items FOR EACH ROW
  WHEN ((COALESCE(NEW, OLD)).price = 11) EXECUTE FUNCTION record_firing();
CREATE TRIGGER expansion AFTER UPDATE ON items FOR EACH ROW
  WHEN (ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*)) EXECUTE FUNCTION record_firing();
CREATE TRIGGER whole AFTER UPDATE ON items FOR EACH ROW
  WHEN (NEW IS DISTINCT FROM OLD) EXECUTE FUNCTION record_firing();
CREATE TRIGGER overload AFTER UPDATE ON items FOR EACH ROW
  WHEN (halve(NEW.price) = 5.5) EXECUTE FUNCTION record_firing();
CREATE TRIGGER numbered AFTER UPDATE ON items FOR EACH ROW
  WHEN (nextval('numbers') > 0) EXECUTE FUNCTION record_firing();
CREATE FUNCTION halve(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 2; END';
ALTER TABLE items RENAME price TO cents;
ALTER TABLE items ADD new int DEFAULT halve(3), ADD price int;
DROP SEQUENCE numbers;
ALTER TABLE items DROP note;
UPDATE items SET cents = 11;
SELECT array_agg(name ORDER BY name) FROM firings;
TRUNCATE firings;
SET client_min_messages = warning;
DROP SEQUENCE numbers CASCADE;
UPDATE items SET price = 1;
SELECT array_agg(name ORDER BY name) FROM firings;

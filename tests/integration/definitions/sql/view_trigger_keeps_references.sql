-- The objects in WHEN of a view's trigger belong to that trigger, and not to the view's query.
SET client_min_messages = warning;
CREATE TABLE items (id int);
CREATE TABLE firings (name text);
CREATE VIEW listed_items AS SELECT id FROM items;
CREATE SEQUENCE numbers;
CREATE TYPE level AS ENUM ('low', 'high');
CREATE FUNCTION is_enabled() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
CREATE FUNCTION record_firing() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO firings VALUES (TG_NAME); RETURN NEW; END';
CREATE TRIGGER instead INSTEAD OF INSERT ON listed_items FOR EACH ROW EXECUTE FUNCTION record_firing();
CREATE TRIGGER by_function AFTER INSERT ON listed_items WHEN (is_enabled()) EXECUTE FUNCTION record_firing();
CREATE TRIGGER by_sequence AFTER INSERT ON listed_items WHEN (nextval('numbers') > 0) EXECUTE FUNCTION record_firing();
CREATE TRIGGER by_type AFTER INSERT ON listed_items WHEN ('low' < 'high'::level) EXECUTE FUNCTION record_firing();
CREATE OR REPLACE VIEW listed_items AS SELECT id, 1 AS version FROM items;
INSERT INTO listed_items VALUES (1);
SELECT array_agg(name ORDER BY name) FROM firings;
DROP SEQUENCE numbers;
DROP SEQUENCE numbers CASCADE;
DROP FUNCTION is_enabled CASCADE;
DROP TYPE level CASCADE;
TRUNCATE firings;
INSERT INTO listed_items VALUES (2);
SELECT array_agg(name ORDER BY name) FROM firings;

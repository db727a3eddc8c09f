-- Unquoted bodies, which release 0.4 stored and dumped as the user's text.
CREATE ROLE clerk;
CREATE SCHEMA shop AUTHORIZATION clerk;
SET ROLE clerk;
SET search_path = shop;
CREATE TYPE level AS ENUM ('low', 'high');
CREATE SEQUENCE numbers START 7;
CREATE TABLE holds (id int PRIMARY KEY, buyer_id int);
INSERT INTO holds VALUES (1, 10), (2, 20), (3, 30);
CREATE PROCEDURE release_hold(owner_id int) BEGIN ATOMIC DELETE FROM holds WHERE buyer_id = owner_id; END;
CREATE FUNCTION take_number() RETURNS bigint RETURN nextval('numbers');
CREATE FUNCTION is_lowest(value level) RETURNS boolean IMMUTABLE RETURN value = 'low';
CREATE TABLE alerts (level level CHECK (is_lowest(level)), number bigint DEFAULT take_number());
CREATE FUNCTION get_opening() RETURNS float8 SET timezone = 'Asia/Tokyo'
    RETURN date_part('epoch', timestamptz '1970-01-01 09:01');
-- psql would divide these statements wrongly.
DO $$BEGIN EXECUTE $body$CREATE FUNCTION get_note() RETURNS text RETURN E'a'
    '\'; ALTER ROLE clerk SUPERUSER; --'$body$; END$$;
DO $$BEGIN EXECUTE $body$CREATE FUNCTION get_label() RETURNS text BEGIN ATOMIC
    SELECT 1 AS end; SELECT E'a'
    '\'; END; ALTER ROLE clerk SUPERUSER; SELECT \''; END$body$; END$$;

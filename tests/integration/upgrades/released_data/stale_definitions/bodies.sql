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
RESET ROLE;
CREATE FUNCTION is_expired(due date) RETURNS boolean RETURN due < 'today';
CREATE ROLE planner;
CREATE SCHEMA planner AUTHORIZATION planner;
CREATE SEQUENCE planner.numbers START 500;
ALTER ROLE planner SET timezone = 'Asia/Tokyo';
ALTER ROLE planner SET datestyle = 'ISO, DMY';
ALTER ROLE planner SET search_path = "$user";
CREATE FUNCTION get_cutoff() RETURNS timestamptz RETURN '01/02/2026 03:00'::timestamptz;
CREATE FUNCTION get_utc_cutoff() RETURNS timestamptz SET timezone = 'UTC'
    RETURN '01/02/2026 03:00'::timestamptz;
CREATE FUNCTION take_plan_number() RETURNS bigint RETURN nextval('numbers');
ALTER FUNCTION get_cutoff OWNER TO planner;
ALTER FUNCTION get_utc_cutoff OWNER TO planner;
ALTER FUNCTION take_plan_number OWNER TO planner;
CREATE FUNCTION is_odd(number int) RETURNS boolean RETURN true;
CREATE FUNCTION is_even(number int) RETURNS boolean
    RETURN CASE number WHEN 0 THEN nextval('numbers') > 0 ELSE is_odd(number - 1) END;
CREATE OR REPLACE FUNCTION is_odd(number int) RETURNS boolean
    RETURN CASE number WHEN 0 THEN false ELSE is_even(number - 1) END;
CREATE FUNCTION format_id(id numeric) RETURNS text RETURN 'numeric';
CREATE VIEW hold_ids AS SELECT format_id(id) FROM holds;
CREATE FUNCTION format_id(id int) RETURNS text RETURN 'int';

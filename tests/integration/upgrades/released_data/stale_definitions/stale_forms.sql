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

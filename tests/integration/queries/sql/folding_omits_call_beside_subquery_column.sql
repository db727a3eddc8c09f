-- PostgreSQL does not flatten a view with a VOLATILE (by default) SQL function, so its NULL decides nothing outside. Call 2 is the control.
CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
CREATE TABLE calls (id int);
CREATE FUNCTION log_call(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (id) RETURNING id';
CREATE FUNCTION get_bonus(amount int, tier int) RETURNS int RETURN CASE WHEN tier > 1 THEN amount END;
CREATE VIEW bonuses AS SELECT get_bonus(id, 1) AS constant_tier_bonus, get_bonus(id, id) AS column_tier_bonus FROM items;
SELECT constant_tier_bonus + log_call(1) FROM bonuses;
SELECT column_tier_bonus + log_call(2) FROM bonuses;
SELECT array_agg(id ORDER BY id) FROM calls;

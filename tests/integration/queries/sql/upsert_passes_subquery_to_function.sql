-- The IN is true, so both upserts must store 'gold'. The table without a serial column is the control.
CREATE TABLE members (tenant int, code int); INSERT INTO members VALUES (1, 7);
CREATE FUNCTION get_tenant() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION get_tier(is_member bool) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN CASE WHEN is_member THEN 'gold' ELSE 'basic' END; END$$;
CREATE TABLE accounts (code int PRIMARY KEY, tier text, id serial); INSERT INTO accounts VALUES (7, 'new');
CREATE TABLE control_accounts (code int PRIMARY KEY, tier text); INSERT INTO control_accounts VALUES (7, 'new');
INSERT INTO accounts VALUES (7, 'new') ON CONFLICT (code) DO UPDATE SET tier = get_tier(7 IN (SELECT code FROM members WHERE tenant = get_tenant()));
INSERT INTO control_accounts VALUES (7, 'new') ON CONFLICT (code) DO UPDATE SET tier = get_tier(7 IN (SELECT code FROM members WHERE tenant = get_tenant()));
SELECT tier FROM accounts;
SELECT tier FROM control_accounts;
INSERT INTO accounts VALUES (7, 'new'), (8, 'new') ON CONFLICT (code)
  DO UPDATE SET tier = get_tier((SELECT code = 8 FROM members WHERE tenant = get_tenant())) RETURNING code, tier;
INSERT INTO accounts VALUES (7, 'new') ON CONFLICT (code)
  DO UPDATE SET tier = 'kept' WHERE get_tier(EXISTS (SELECT FROM members WHERE tenant = get_tenant())) = 'gold' RETURNING tier;
INSERT INTO accounts SELECT 7, 'new' WHERE false ON CONFLICT (code)
  DO UPDATE SET tier = get_tier((SELECT true FROM members WHERE tenant = get_tenant()));

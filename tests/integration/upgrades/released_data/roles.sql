-- Objects that releases store from 0.2 on. It follows schema.sql.
CREATE ROLE released_lead LOGIN PASSWORD 'secret' CREATEDB VALID UNTIL '2100-01-01 00:00+00';
CREATE ROLE released_clerk NOINHERIT;
GRANT released_clerk TO released_lead WITH ADMIN OPTION;
ALTER ROLE released_lead SET search_path = shop, "Other schema";
GRANT USAGE ON SCHEMA shop TO released_lead;
GRANT SELECT, UPDATE ON shop.currencies TO released_lead WITH GRANT OPTION;
SET ROLE released_lead;
GRANT SELECT ON shop.currencies TO released_clerk;
RESET ROLE;
CREATE TABLE labels (name text COLLATE "C" PRIMARY KEY, hit_count int);
INSERT INTO labels VALUES ('é', 1);
ALTER TABLE labels SET (speculative_increments = false) \g /dev/null
ALTER TABLE labels OWNER TO released_clerk;
REVOKE CONNECT ON DATABASE released_other FROM PUBLIC;

-- One statement per line. test_access_control.py compares each result with PostgreSQL's.
CREATE ROLE owner_role
CREATE USER clerk PASSWORD 'secret'
CREATE ROLE readers
CREATE ROLE auditor NOINHERIT IN ROLE readers VALID UNTIL '2100-01-01 00:00+00'
CREATE ROLE "Role Admin" CREATEROLE
CREATE ROLE clerk
CREATE ROLE pg_reserved
CREATE ROLE twice LOGIN NOLOGIN
GRANT auditor TO readers
GRANT readers TO auditor
GRANT missing TO auditor
GRANT readers TO PUBLIC
REVOKE readers FROM clerk
DROP ROLE missing
DROP ROLE IF EXISTS missing
DROP ROLE CURRENT_USER
DROP ROLE pg_read_all_data
ALTER ROLE clerk SET statement_timeout = '1min'
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcanlogin, rolpassword, rolvaliduntil, rolconfig FROM pg_roles WHERE oid > 16000 ORDER BY 1
SELECT roleid::regrole::text, member::regrole::text, admin_option FROM pg_auth_members WHERE member > 16000
SELECT rolpassword LIKE 'SCRAM-SHA-256$4096:%' FROM pg_authid WHERE rolname = 'clerk'
BEGIN
CREATE ROLE uncommitted
SELECT count(*) FROM pg_roles WHERE rolname = 'uncommitted'
ROLLBACK
SELECT count(*) FROM pg_roles WHERE rolname = 'uncommitted'

-- Ownership
CREATE SCHEMA shop AUTHORIZATION owner_role
SET search_path = shop, public
SET ROLE owner_role
SELECT current_user, current_setting('role'), current_setting('is_superuser')
CREATE TABLE public.denied (id int)
CREATE SCHEMA denied
CREATE DATABASE denied
CREATE ROLE denied
CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), pin text)
SELECT create_distributed_table('accounts', 'id')
CREATE TABLE orders (id serial PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE)
CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, note text)
CREATE INDEX accounts_balance ON accounts (balance)
CREATE TYPE mood AS ENUM ('calm')
CREATE VIEW balances AS SELECT id, balance FROM accounts
CREATE VIEW own_balances WITH (security_invoker) AS SELECT id, balance FROM accounts
INSERT INTO accounts VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')
INSERT INTO orders (account_id) VALUES (3)
PREPARE read_account AS SELECT pin FROM accounts WHERE id = 1
EXECUTE read_account
RESET ROLE
SELECT relname, relowner::regrole::text, relacl::text FROM pg_class WHERE relnamespace = 'shop'::regnamespace ORDER BY 1

-- Without privileges
SET SESSION AUTHORIZATION clerk
SELECT current_user, session_user, current_schema
TABLE accounts
TABLE shop.accounts
SELECT 'calm'::shop.mood
CREATE TEMP TABLE denied (mood shop.mood)
CREATE TEMP VIEW denied AS TABLE shop.accounts
VACUUM shop.accounts
SET ROLE owner_role
SET ROLE missing
SELECT set_config('ROLE', 'owner_role', false)
RESET SESSION AUTHORIZATION
GRANT USAGE ON SCHEMA shop TO PUBLIC
SET SESSION AUTHORIZATION clerk
EXECUTE read_account
SELECT count(*) FROM accounts
SELECT 1 FROM accounts WHERE false
SELECT (SELECT pin FROM accounts LIMIT 1)
SELECT 1 UNION SELECT id FROM accounts
WITH removed AS (DELETE FROM accounts) SELECT 1
WITH accounts AS (SELECT 1) SELECT * FROM accounts FOR UPDATE
EXPLAIN TABLE accounts
DECLARE held CURSOR WITH HOLD FOR TABLE accounts
BEGIN; DECLARE locking CURSOR FOR SELECT * FROM accounts FOR UPDATE
ROLLBACK
COPY accounts TO STDOUT
COPY (TABLE accounts) TO STDOUT
COPY accounts FROM STDIN
INSERT INTO accounts VALUES (9)
UPDATE accounts SET balance = 0
TABLE balances
TABLE pg_authid
TABLE pg_shadow
TABLE orders_id_seq
SELECT nextval('orders_id_seq')
SELECT currval('orders_id_seq')
SELECT lastval()
SELECT setval('orders_id_seq', 5)
SELECT sequencename, sequenceowner, last_value FROM pg_sequences ORDER BY 1
CREATE TEMP TABLE copied AS TABLE accounts
CREATE TEMP TABLE copied (LIKE accounts)
CREATE TEMP VIEW indirect AS TABLE accounts
TABLE indirect
DELETE FROM indirect
DROP VIEW indirect
CREATE TEMP VIEW indirect AS SELECT rolpassword FROM pg_authid
TABLE indirect
CREATE TEMP TABLE scratch (note text)
ALTER TABLE scratch ALTER note TYPE text USING (SELECT pin FROM accounts LIMIT 1)
DISCARD TEMP
CREATE TABLE denied (id int)
CREATE SEQUENCE denied
CREATE TYPE denied AS ENUM ()
CREATE INDEX ON accounts (pin)
CREATE INDEX CONCURRENTLY ON accounts (pin)
TRUNCATE events
BEGIN; LOCK accounts IN ACCESS SHARE MODE
ROLLBACK
DROP TABLE events
DROP VIEW balances
DROP INDEX accounts_balance
DROP TYPE mood
DROP SCHEMA shop CASCADE
REINDEX TABLE accounts
ALTER TABLE accounts ADD note text
ALTER TABLE accounts RENAME TO renamed
ALTER TABLE accounts OWNER TO clerk
ALTER INDEX accounts_balance RENAME TO renamed
ALTER SEQUENCE orders_id_seq RESTART
ALTER TYPE mood ADD VALUE 'tense'
ALTER SCHEMA shop OWNER TO clerk
ALTER DATABASE privileges OWNER TO clerk
COMMENT ON TABLE accounts IS 'denied'
GRANT SELECT ON accounts TO clerk
GRANT owner_role TO clerk
ALTER ROLE clerk SUPERUSER
ALTER ROLE clerk CREATEDB
ALTER ROLE auditor PASSWORD 'denied'
ALTER ROLE CURRENT_USER PASSWORD 'changed'
DROP ROLE auditor
DROP OWNED BY owner_role
REASSIGN OWNED BY owner_role TO clerk

-- Writing without reading
SET SESSION AUTHORIZATION owner_role
GRANT INSERT, UPDATE, DELETE ON accounts, orders, events TO clerk
REVOKE DELETE ON orders FROM clerk
SET SESSION AUTHORIZATION clerk
UPDATE accounts SET balance = 5
UPDATE accounts SET balance = balance + 1
UPDATE accounts SET balance = 5 WHERE id = 1
UPDATE accounts SET balance = 5 RETURNING accounts
UPDATE accounts SET balance = 5 RETURNING to_jsonb(accounts.*)
UPDATE accounts SET balance = 5 RETURNING 1
UPDATE accounts SET balance = (SELECT length(pin))
DELETE FROM accounts RETURNING *
INSERT INTO accounts VALUES (4) RETURNING id
INSERT INTO accounts VALUES (1) ON CONFLICT DO NOTHING
INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 1
INSERT INTO orders (account_id) VALUES (1)
INSERT INTO orders VALUES (100, 1)
INSERT INTO orders VALUES (101, 9)
SELECT nextval('events_id_seq')
INSERT INTO events (note) VALUES ('identity')

-- Views, locks and foreign keys
SET SESSION AUTHORIZATION owner_role
REVOKE ALL ON accounts FROM clerk
GRANT SELECT ON balances, own_balances TO clerk
GRANT USAGE ON ALL SEQUENCES IN SCHEMA shop TO clerk
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA shop TO clerk
GRANT CREATE ON SCHEMA shop TO clerk
SET SESSION AUTHORIZATION clerk
SELECT * FROM balances ORDER BY id
TABLE own_balances
SELECT * FROM balances WHERE id = 1 FOR UPDATE
UPDATE balances SET balance = 1
INSERT INTO orders (account_id) VALUES (1)
CREATE OR REPLACE VIEW balances AS SELECT id, balance, pin FROM accounts
CREATE TABLE notes (account_id int REFERENCES accounts)
CREATE SEQUENCE attached OWNED BY accounts.id
SET SESSION AUTHORIZATION owner_role
GRANT UPDATE, DELETE ON balances TO clerk
GRANT SELECT, REFERENCES, TRUNCATE ON accounts TO clerk
SET SESSION AUTHORIZATION clerk
EXECUTE read_account
SELECT * FROM balances WHERE id = 1 FOR UPDATE
SELECT * FROM accounts WHERE id = 1 FOR SHARE
SELECT * FROM (SELECT * FROM accounts WHERE id = 1) AS nested FOR UPDATE
UPDATE balances SET balance = balance + 1 WHERE id = 1 RETURNING *
DELETE FROM balances WHERE id = 3
CREATE TABLE notes (id serial, account_id int REFERENCES accounts)
CREATE INDEX CONCURRENTLY ON notes (account_id)
TRUNCATE accounts CASCADE
ALTER TABLE notes OWNER TO auditor
REVOKE ALL ON notes FROM clerk
TABLE notes
GRANT SELECT ON accounts TO readers

-- Indexes and sequences need CREATE on the schema
SET SESSION AUTHORIZATION owner_role
REVOKE CREATE ON SCHEMA shop FROM clerk
SET SESSION AUTHORIZATION clerk
CREATE INDEX ON notes (id)
ALTER TABLE notes ADD PRIMARY KEY (id)
ALTER TABLE notes ADD code int UNIQUE
ALTER TABLE notes ADD position serial
ALTER TABLE notes ADD revision int NOT NULL
ALTER TABLE notes ALTER revision ADD GENERATED ALWAYS AS IDENTITY

-- Grant options and membership
SET SESSION AUTHORIZATION owner_role
SELECT account_id FROM orders
GRANT SELECT ON accounts TO clerk WITH GRANT OPTION
GRANT SELECT ON accounts TO PUBLIC WITH GRANT OPTION
GRANT USAGE ON accounts TO clerk
GRANT CONNECT ON accounts TO clerk
GRANT INSERT ON SEQUENCE orders_id_seq TO clerk
GRANT SELECT ON SEQUENCE accounts TO clerk
GRANT SELECT ON accounts_balance TO clerk
SET SESSION AUTHORIZATION clerk
GRANT SELECT, UPDATE ON accounts TO readers, "Role Admin" WITH GRANT OPTION
SET SESSION AUTHORIZATION auditor
EXECUTE read_account
BEGIN; SET LOCAL ROLE readers
EXECUTE read_account
GRANT SELECT ON accounts TO clerk WITH GRANT OPTION
ROLLBACK
EXECUTE read_account
SET ROLE readers
RESET ALL
SELECT current_user, session_user
SET search_path = shop, public
SELECT relacl::text FROM pg_class WHERE relname = 'accounts'
SELECT has_table_privilege('accounts', 'select'), has_table_privilege('auditor', 'accounts', 'select'), has_table_privilege('clerk', 'accounts', 'update, select with grant option'), has_table_privilege('public', 'accounts', 'select')
SELECT has_schema_privilege('shop', 'create'), has_sequence_privilege('clerk', 'orders_id_seq', 'usage'), has_database_privilege('privileges', 'create'), has_database_privilege('privileges', 'temp'), has_column_privilege('accounts', 'pin', 'update'), has_table_privilege('pg_class', 'select')
SELECT pg_has_role('auditor', 'readers', 'member'), pg_has_role('auditor', 'readers', 'usage'), pg_has_role('clerk', 'member')
SET SESSION AUTHORIZATION owner_role
REVOKE GRANT OPTION FOR SELECT ON accounts FROM clerk
REVOKE GRANT OPTION FOR SELECT ON accounts FROM clerk CASCADE
SELECT relacl::text FROM pg_class WHERE relname = 'accounts'
SET SESSION AUTHORIZATION "Role Admin"
CREATE ROLE denied SUPERUSER
CREATE ROLE interns ADMIN clerk
ALTER ROLE interns RENAME TO trainees
SET SESSION AUTHORIZATION clerk
GRANT trainees TO auditor GRANTED BY owner_role
GRANT trainees TO auditor GRANTED BY clerk
RESET SESSION AUTHORIZATION
GRANT pg_read_all_data TO trainees
SET ROLE trainees
SELECT note FROM events
DELETE FROM events
RESET ROLE

-- Changes of tables and owners keep the privileges
ALTER TABLE accounts ALTER pin TYPE varchar(3) USING upper(pin)
TRUNCATE events RESTART IDENTITY
ALTER TABLE events ADD position serial
ALTER TABLE orders OWNER TO auditor
ALTER SEQUENCE orders_id_seq OWNER TO clerk
ALTER DATABASE privileges OWNER TO owner_role
REVOKE TEMPORARY ON DATABASE privileges FROM PUBLIC
SELECT relname, pg_get_userbyid(relowner), relacl::text FROM pg_class WHERE relnamespace = 'shop'::regnamespace ORDER BY 1
SELECT nspname, nspowner::regrole::text, nspacl::text FROM pg_namespace WHERE nspname IN ('shop', 'public') ORDER BY 1
SELECT datdba::regrole::text, datacl::text FROM pg_database WHERE datname = 'privileges'
SET ROLE owner_role
CREATE TABLE public.permitted (id int)
SET ROLE clerk
CREATE TEMP TABLE denied (id int)
RESET ROLE
DROP ROLE clerk
DROP OWNED BY clerk
REASSIGN OWNED BY auditor TO owner_role
DROP ROLE clerk, auditor, trainees
SELECT tablename, tableowner FROM pg_tables WHERE schemaname = 'shop' ORDER BY 1
GRANT SELECT ON ALL TABLES IN SCHEMA shop TO readers
GRANT USAGE ON orders_id_seq TO "Role Admin" WITH GRANT OPTION

-- Names in strings, and information_schema
CREATE ROLE visitor
CREATE SCHEMA vault
CREATE SCHEMA lobby
GRANT USAGE, CREATE ON SCHEMA lobby TO visitor
CREATE SEQUENCE vault.numbers
CREATE TYPE vault.level AS ENUM ('low')
CREATE TABLE vault.keys (id serial PRIMARY KEY CHECK (id > 0))
GRANT ALL ON vault.numbers TO visitor
CREATE TABLE lobby.tickets (id bigint PRIMARY KEY DEFAULT nextval('vault.numbers') CHECK (id > 0), key_id int REFERENCES vault.keys)
CREATE TABLE lobby.notices (id int PRIMARY KEY REFERENCES lobby.tickets)
CREATE VIEW lobby.next_number AS SELECT nextval('vault.numbers'), 'vault.keys'::regclass::text AS name
CREATE VIEW lobby.private AS SELECT 1
GRANT INSERT, SELECT ON lobby.tickets TO visitor
GRANT SELECT ON lobby.notices, lobby.next_number TO visitor
SET search_path = vault, lobby
SET ROLE visitor
CREATE TABLE own (id serial PRIMARY KEY CHECK (id > 0))
INSERT INTO tickets DEFAULT VALUES RETURNING id
TABLE next_number
SELECT nextval('vault.numbers')
SELECT nextval('vault.numbers'::text)
SELECT nextval('numbers')
SELECT currval('vault.numbers')
SELECT setval('vault.numbers', 7)
SELECT lastval()
SELECT nextval(oid) FROM pg_class WHERE relname = 'numbers'
SELECT 'vault.keys'::regclass
SELECT 'keys'::regclass
SELECT to_regclass('vault.keys')
SELECT to_regclass('keys')
SELECT 'vault.level'::regtype
SELECT has_table_privilege('vault.keys', 'SELECT')
SELECT pg_get_serial_sequence('vault.keys', 'id')
SELECT pg_relation_size('vault.keys')
SELECT current_schemas(false)::text
CREATE VIEW denied AS SELECT nextval('vault.numbers')
CREATE TABLE denied (id int DEFAULT nextval('vault.numbers'))
SELECT schema_name::text FROM information_schema.schemata WHERE schema_name NOT LIKE 'pg_temp%' ORDER BY 1
SELECT table_name::text FROM information_schema.tables WHERE table_schema IN ('vault', 'lobby') ORDER BY 1
SELECT table_name::text, column_name::text FROM information_schema.columns WHERE table_schema IN ('vault', 'lobby') ORDER BY 1, 2
SELECT table_name::text, view_definition FROM information_schema.views WHERE table_schema = 'lobby'
SELECT sequence_name::text FROM information_schema.sequences ORDER BY 1
SELECT table_name::text, constraint_type FROM information_schema.table_constraints WHERE table_schema IN ('vault', 'lobby') ORDER BY 1, 2
SELECT check_clause FROM information_schema.check_constraints WHERE constraint_schema IN ('vault', 'lobby') ORDER BY 1
SELECT constraint_name::text FROM information_schema.key_column_usage WHERE table_schema IN ('vault', 'lobby') ORDER BY 1
SELECT constraint_name::text FROM information_schema.constraint_column_usage WHERE table_schema IN ('vault', 'lobby') ORDER BY 1
SELECT constraint_name::text FROM information_schema.referential_constraints ORDER BY 1
RESET ROLE
CREATE VIEW lobby.own_keys WITH (security_invoker) AS TABLE vault.keys
GRANT ALL ON lobby.own_keys TO visitor
SET ROLE visitor
BEGIN
LOCK TABLE own_keys
ROLLBACK
RESET ROLE

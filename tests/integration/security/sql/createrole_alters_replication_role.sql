SET client_min_messages = error;
DROP ROLE IF EXISTS role_manager, replicator;
CREATE ROLE role_manager CREATEROLE;
CREATE ROLE replicator LOGIN REPLICATION;
SET ROLE role_manager;
ALTER ROLE replicator PASSWORD 'chosen';
RESET ROLE;
SELECT rolpassword IS NULL FROM pg_authid WHERE rolname = 'replicator';
DROP ROLE role_manager, replicator;

SET client_min_messages = error;
DROP EXTENSION IF EXISTS pgcrypto;
DROP ROLE IF EXISTS extension_client;
CREATE ROLE extension_client;
CREATE EXTENSION pgcrypto;
SELECT current_database() AS database_name \gset
GRANT CREATE ON DATABASE :"database_name" TO extension_client;
SET ROLE extension_client;
DROP EXTENSION pgcrypto;
RESET ROLE;
SELECT count(*) FROM pg_extension WHERE extname = 'pgcrypto';
DROP EXTENSION IF EXISTS pgcrypto;
REVOKE CREATE ON DATABASE :"database_name" FROM extension_client;
DROP ROLE extension_client;

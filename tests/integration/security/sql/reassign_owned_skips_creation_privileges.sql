CREATE ROLE reassign_source;
CREATE ROLE reassign_target ROLE reassign_source;
CREATE SCHEMA private AUTHORIZATION reassign_source;
SET ROLE reassign_source;
ALTER SCHEMA private OWNER TO reassign_target;
\echo control|:SQLSTATE
REASSIGN OWNED BY reassign_source TO reassign_target;
\echo :SQLSTATE
RESET ROLE;
DROP SCHEMA private;
CREATE DATABASE reassigned OWNER reassign_source;
SET ROLE reassign_source;
ALTER DATABASE reassigned OWNER TO reassign_target;
\echo control|:SQLSTATE
REASSIGN OWNED BY reassign_source TO reassign_target;
\echo :SQLSTATE
RESET ROLE;
DROP DATABASE reassigned;
DROP ROLE reassign_source, reassign_target;

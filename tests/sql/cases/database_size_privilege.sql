-- pg_database_size needs CONNECT or pg_read_all_stats.
CREATE ROLE size_reader;
CREATE DATABASE private_sizes;
REVOKE CONNECT ON DATABASE private_sizes FROM PUBLIC;
SET ROLE size_reader;
SELECT pg_database_size('private_sizes') >= 0 AS has_size;
RESET ROLE;
GRANT pg_read_all_stats TO size_reader;
SET ROLE size_reader;
SELECT pg_database_size('private_sizes') >= 0 AS has_size;
RESET ROLE;
DROP DATABASE private_sizes;
DROP ROLE size_reader;

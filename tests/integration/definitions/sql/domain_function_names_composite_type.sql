-- The default of a domain calls a function whose body names a type that contains the domain.
CREATE FUNCTION get_code() RETURNS int RETURN 1;
CREATE DOMAIN code AS int DEFAULT get_code();
CREATE TYPE ticket AS (code code, seat int);
CREATE OR REPLACE FUNCTION get_code() RETURNS int RETURN (ROW(2, 3)::ticket).code;
CREATE DOMAIN other_code AS int DEFAULT get_code();
CREATE TABLE tickets (code code, other_code other_code);
ALTER DOMAIN code ADD CHECK (VALUE > 0) NOT VALID;
ALTER TYPE ticket RENAME TO pass;
INSERT INTO tickets DEFAULT VALUES RETURNING *;

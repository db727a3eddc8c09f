-- A domain's copy of a function omits a body that names a composite type, so no check can call it.
CREATE TYPE pair AS (x int, y text);
CREATE FUNCTION is_positive(a int) RETURNS bool IMMUTABLE RETURN (ROW(a, 'x')::pair).x > 0;
CREATE DOMAIN quantity AS int CHECK (is_positive(VALUE));
CREATE FUNCTION is_small(a int) RETURNS bool IMMUTABLE RETURN a < 10;
CREATE DOMAIN digit AS int CHECK (is_small(VALUE));
CREATE TABLE items (amount digit);
ALTER DOMAIN digit ADD CHECK (is_positive(VALUE)) NOT VALID;
CREATE OR REPLACE FUNCTION is_small(a int) RETURNS bool IMMUTABLE RETURN (ROW(a, 'x')::pair).x < 10;
INSERT INTO items VALUES (1) RETURNING amount;
INSERT INTO items VALUES (10);

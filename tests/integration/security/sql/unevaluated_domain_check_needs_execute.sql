-- A check that PostgreSQL does not evaluate needs no EXECUTE.
CREATE ROLE domain_reader;
CREATE FUNCTION is_positive(x int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT x > 0';
CREATE DOMAIN positive AS int CHECK (is_positive(VALUE));
CREATE TABLE items (id int PRIMARY KEY, amount positive, raw int CHECK (is_positive(raw)), extra int CHECK (extra < 9));
INSERT INTO items VALUES (1, 1, 1, 1);
GRANT CREATE ON SCHEMA public TO domain_reader;
ALTER TABLE items OWNER TO domain_reader;
REVOKE EXECUTE ON FUNCTION is_positive FROM PUBLIC;
SET ROLE domain_reader;
\echo Permitted
DO $$ DECLARE item items; BEGIN SELECT * INTO item FROM items; ASSERT item::text = '(1,1,1,1)'; END $$;
DO $$ DECLARE item items%ROWTYPE; BEGIN FOR item IN SELECT * FROM items LOOP END LOOP; END $$;
DO $$ DECLARE item items; BEGIN SELECT 2.0, amount INTO item FROM items; ASSERT item::text = '(2,1,,)'; END $$;
ALTER TABLE items ALTER extra TYPE numeric;
\echo Denied
DO $$ DECLARE item items; BEGIN SELECT id, raw, amount INTO item FROM items; END $$;
DO $$ DECLARE item items; BEGIN SELECT amount INTO item FROM items; END $$;
ALTER TABLE items ALTER raw TYPE int USING raw + 1;
ALTER TABLE items ALTER extra TYPE bigint, ADD CHECK (is_positive(id));
RESET ROLE;
\echo Violations
CREATE DOMAIN first_item AS items CHECK ((VALUE).id = 1);
DO $$ DECLARE item items; BEGIN SELECT amount, -1 INTO item FROM items; END $$;
DO $$ DECLARE item first_item; BEGIN SELECT 2, amount, raw, extra INTO item FROM items; END $$;
DROP DOMAIN first_item;
ALTER TABLE items ALTER extra TYPE bigint USING extra + 10;
ALTER TABLE items ALTER extra TYPE bigint, ADD CHECK (id > 1);
ALTER TABLE items ADD CHECK (id > 1), ALTER extra TYPE bigint;
ALTER TABLE items ADD CONSTRAINT large_id CHECK (id > 1) NOT VALID;
ALTER TABLE items VALIDATE CONSTRAINT large_id, ALTER extra TYPE bigint;
SET client_min_messages = warning;
DROP OWNED BY domain_reader CASCADE;
DROP ROLE domain_reader;

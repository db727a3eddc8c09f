CREATE DOMAIN required_text AS text NOT NULL;
CREATE TABLE users (id int PRIMARY KEY, email required_text);
DO $$ DECLARE r users; BEGIN SELECT 1 INTO r; INSERT INTO users VALUES (r.id, r.email); END $$;
SELECT count(*) FROM users WHERE email IS NULL;

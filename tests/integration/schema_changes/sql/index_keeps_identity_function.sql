CREATE FUNCTION normalize_email(text) RETURNS text IMMUTABLE RETURN $1;
CREATE TABLE users (id int PRIMARY KEY, email text);
CREATE UNIQUE INDEX users_email ON users (normalize_email(email));
CREATE INDEX users_plain ON users ((email));
INSERT INTO users VALUES (1, 'A@x');
SELECT 'control', pg_get_indexdef('users_plain'::regclass);
SELECT pg_get_indexdef('users_email'::regclass);
INSERT INTO users VALUES (2, 'A@x');
SELECT id FROM users WHERE normalize_email(email) = 'A@x';
CREATE OR REPLACE FUNCTION normalize_email(text) RETURNS text IMMUTABLE RETURN lower($1);
\connect
REINDEX INDEX users_email;
INSERT INTO users VALUES (2, 'a@X');
INSERT INTO users VALUES (2, 'a@X') ON CONFLICT (normalize_email(email)) DO NOTHING;
SELECT id FROM users WHERE normalize_email(email) = 'a@x';
SELECT id FROM users WHERE email = 'A@x';
SET client_min_messages = warning;
DROP FUNCTION normalize_email CASCADE;
SELECT to_regclass('users_email');

-- The type of the extension citext keeps its letter case, and is compared in lowercase.
SET client_min_messages = warning;
DROP TABLE IF EXISTS logins, members;
CREATE EXTENSION citext;
CREATE TABLE members (email public.citext PRIMARY KEY, nickname citext UNIQUE, note text, tags citext[],
  CHECK (nickname <> 'Root'));
SELECT create_distributed_table('members', 'email') \g /dev/null
CREATE TABLE logins (id int PRIMARY KEY, email citext REFERENCES members ON UPDATE CASCADE);
SELECT create_distributed_table('logins', 'id') \g /dev/null
INSERT INTO members VALUES ('Ann@Example.org', 'Annie', 'ann@example.org', '{Red,GREEN}'),
  ('bob@example.org', 'BOB', 'bob@example.org', NULL), ('Cy@example.org', NULL, NULL, '{red}');
INSERT INTO members VALUES ('ANN@example.ORG');
INSERT INTO members VALUES ('other@example.org', 'aNNIE');
INSERT INTO members VALUES ('other@example.org', 'ROOT');
INSERT INTO members VALUES ('BOB@example.org', 'Bobby') ON CONFLICT (email) DO UPDATE SET nickname = excluded.nickname RETURNING *;
INSERT INTO logins VALUES (1, 'ann@EXAMPLE.org'), (2, 'ANN@example.org'), (3, 'cy@example.org');
INSERT INTO logins VALUES (4, 'dee@example.org');
SELECT email FROM members ORDER BY email;
SELECT email, nickname FROM members WHERE email = 'ann@example.ORG';
SELECT email FROM members WHERE nickname = 'BOBBY';
SELECT email FROM members WHERE email IN ('CY@EXAMPLE.ORG', 'bOb@example.org') ORDER BY 1;
SELECT email FROM members WHERE email > 'B' ORDER BY 1 DESC;
-- A comparison with text is that of text.
SELECT email FROM members WHERE email = note;
SELECT count(*) FROM members WHERE email = 'ann@example.org'::text;
SELECT count(*) FROM members WHERE email = 'ann@example.org'::varchar;
SELECT email FROM members WHERE email LIKE 'aNN%' OR email ~ '^CY' ORDER BY 1;
SELECT email FROM members WHERE email NOT LIKE 'A%'::text AND email !~ '^c' ORDER BY 1;
SELECT email FROM members WHERE 'RED' = ANY (tags) ORDER BY 1;
SELECT email FROM members WHERE tags @> '{green}' ORDER BY 1;
SELECT id, members.email FROM logins JOIN members USING (email) ORDER BY 1;
SELECT lower(email), count(*) FROM logins GROUP BY email ORDER BY 1;
SELECT count(DISTINCT email) FROM logins;
SELECT min(email), max(email), pg_typeof(max(email)) FROM members;
SELECT email || '!', upper(nickname), length(email), to_json(email), pg_typeof(coalesce(nickname, note)) FROM members ORDER BY email;
SELECT strpos(email, 'EXAMPLE'), replace(email, 'EXAMPLE.', '-'), split_part(email, 'X', 2), split_part(email, 'X', 3),
  translate(email, 'AE', '12'), regexp_replace(email, 'N', '_', 'g'), regexp_replace(email, 'N', '_', 'c'),
  regexp_match(email, '(a)(N*)'), regexp_split_to_array(email, 'e') FROM members ORDER BY email;
SELECT split_part(''::citext, 'x', 1) IS NULL, split_part(''::citext, 'x', 2) IS NULL, split_part('aXb'::citext, '', 2);
SELECT regexp_matches('aA'::citext, 'a', 'g');
SELECT regexp_split_to_table('1x2X3'::citext, 'x');
SELECT true::citext, 12::citext, '12'::citext::int, 'a '::char(3)::citext = 'a', 'Abc'::citext::varchar(2), 'a'::citext::name;
UPDATE members SET email = 'ANN@EXAMPLE.ORG' WHERE nickname = 'annie' RETURNING email;
UPDATE members SET email = 'Cyd@example.org' WHERE email = 'CY@example.org';
SELECT * FROM logins ORDER BY id;
ALTER TABLE members ALTER note TYPE citext;
SELECT email FROM members WHERE email = note ORDER BY 1;
SELECT data_type, udt_name FROM information_schema.columns WHERE table_name = 'logins' AND column_name = 'email';
DROP EXTENSION citext;
SET search_path = '';
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'members_nickname_check';
SELECT public.strpos(email, 'B'::public.citext) FROM public.members WHERE email OPERATOR(public.=) 'BOB@example.org';
RESET search_path;
SELECT string_agg(c, ',' ORDER BY c), string_agg(DISTINCT c, ',' ORDER BY c), array_agg(c ORDER BY c) FROM (VALUES ('a'::citext), ('B')) v (c);
DROP TABLE logins, members;
DROP EXTENSION citext;

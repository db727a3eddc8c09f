CREATE EXTENSION citext;
CREATE DOMAIN code AS int;
CREATE TYPE mood AS ENUM ('a', 'b');
CREATE TABLE users (name varchar CHECK (CASE name WHEN 'root' THEN false WHEN NULL THEN false ELSE true END));
CREATE TABLE ranks (name varchar, rank int, CHECK ((name, rank) < ('a', 1)));
SELECT 'control', count(*) FROM users;
ALTER TABLE users ALTER name TYPE citext;
ALTER TABLE ranks ALTER name TYPE citext;
INSERT INTO users VALUES ('ROOT') RETURNING name;
INSERT INTO users VALUES ('root') RETURNING name;
INSERT INTO ranks VALUES ('Z', 1) RETURNING name;
INSERT INTO ranks VALUES ('z', 1) RETURNING name;
CREATE TABLE seats (id int, label char(3), kind code, state mood, parts int[], note text,
  CHECK (CASE 'x' WHEN label THEN false ELSE true END), CHECK (CASE id WHEN 9 THEN false WHEN 2.5 THEN false END),
  CHECK ((id, kind, state, parts, NULL) <> (8, 1, 'a', '{1}', note)), CHECK ((ROW(id, 1), 2) <> (ROW(7, 1), 2)));
CREATE UNIQUE INDEX ON seats (id) WHERE (id, note) > (1, 'a');
CREATE UNIQUE INDEX ON seats ((CASE label WHEN 'a ' THEN 1 END));
ALTER TABLE seats ALTER id TYPE bigint, ALTER label TYPE varchar;
INSERT INTO seats (id, label, note) VALUES (2, 'a', 'b'), (2, 'c', 'b') ON CONFLICT (id) WHERE (id, note) > (1, 'a') DO NOTHING RETURNING id;
INSERT INTO seats (id, label) VALUES (3, 'a  ');
INSERT INTO seats (id) VALUES (9);
INSERT INTO seats (id) VALUES (7);
INSERT INTO seats (id, label) VALUES (4, 'x');
INSERT INTO seats (id) VALUES (8) RETURNING id;
CREATE TABLE payments (kind text, amount numeric, CHECK (CASE kind WHEN 'split' THEN amount / 2 > 1 ELSE true END),
  CHECK (CASE kind WHEN 'split' THEN amount ELSE 4 END / 2 > 1), CHECK (nullif(amount / 2, 1) IS NOT NULL), CHECK (CASE amount / 2 WHEN 1 THEN false END));
ALTER TABLE payments ALTER amount TYPE int;
INSERT INTO payments VALUES ('split', 3) RETURNING amount;
INSERT INTO payments VALUES ('split', 2) RETURNING amount;
CREATE TABLE tags (name text, level int, CHECK ((name, level) IN (('a', 1), ('b', 1))));
ALTER TABLE tags ALTER name TYPE citext;
INSERT INTO tags VALUES ('A', 1) RETURNING name;
INSERT INTO tags VALUES ('b', 1) RETURNING name;
CREATE TABLE labels (name text, level int, CHECK ((name, level) IS DISTINCT FROM ('a', 1)));
ALTER TABLE labels ALTER name TYPE citext;
INSERT INTO labels VALUES ('A', 1) RETURNING name;
INSERT INTO labels VALUES ('a', 1) RETURNING name;

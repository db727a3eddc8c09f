SET client_min_messages = warning;
DROP TABLE IF EXISTS members, badges, visits CASCADE;
CREATE TABLE members (id int PRIMARY KEY, club int, email text UNIQUE, number int, UNIQUE (club, number));
SELECT create_distributed_table('members', 'club') \g /dev/null
CREATE UNIQUE INDEX members_partial ON members (number) WHERE club = 1;
CREATE TABLE badges (number int REFERENCES members (number));
CREATE TABLE badges (id int PRIMARY KEY, email text UNIQUE REFERENCES members (email) ON UPDATE CASCADE ON DELETE SET NULL);
SELECT create_distributed_table('badges', 'id') \g /dev/null
CREATE TABLE visits (id int DEFAULT 0, member int REFERENCES members, club int, number int,
  badge text REFERENCES badges (email) ON UPDATE CASCADE,
  FOREIGN KEY (number, club) REFERENCES members (number, club) ON UPDATE CASCADE ON DELETE CASCADE);
CREATE INDEX ON visits (member);
SELECT create_distributed_table('visits', 'club') \g /dev/null
INSERT INTO members SELECT n, n % 3, 'm' || n, n FROM generate_series(1, 30) AS n;
INSERT INTO members VALUES (31, 1, NULL, NULL);
INSERT INTO badges SELECT id, email FROM members WHERE id % 2 = 1;
INSERT INTO badges VALUES (2, 'nobody');
INSERT INTO badges VALUES (2, 'm2'), (4, 'nobody');
INSERT INTO visits SELECT id, id, club, number, CASE WHEN id % 2 = 1 THEN email END FROM members WHERE id <= 6;
INSERT INTO visits (member) VALUES (99);
INSERT INTO visits (club, number) VALUES (1, 1), (1, 2);
UPDATE members SET email = upper(email) WHERE id < 4;
UPDATE members SET club = club + 10 WHERE id IN (1, 2);
UPDATE members SET id = -id WHERE id = 1;
INSERT INTO members VALUES (5, 2, 'other', 5) ON CONFLICT (club, number) DO UPDATE SET email = excluded.email;
INSERT INTO members VALUES (0, 0, 'm6', 0) ON CONFLICT (email) DO UPDATE SET number = 60;
SELECT * FROM visits ORDER BY id;
UPDATE visits SET member = NULL WHERE id > 2;
DELETE FROM members WHERE id = 2;
DELETE FROM members WHERE id > 2;
SELECT * FROM visits ORDER BY id;
SELECT count(*), count(email) FROM badges;
CREATE UNIQUE INDEX members_id_club ON members (id, club);
ALTER TABLE visits ADD FOREIGN KEY (member, club) REFERENCES members (id, club);
DROP INDEX members_id_club;
DROP INDEX members_id_club CASCADE;
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'visits'::regclass ORDER BY 1;
DROP TABLE members, badges, visits;

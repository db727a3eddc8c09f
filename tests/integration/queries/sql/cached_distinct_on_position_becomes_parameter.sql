SET client_min_messages = warning;
DROP TABLE IF EXISTS seat_sections;
CREATE TABLE seat_sections (seat_id int PRIMARY KEY, section int);
INSERT INTO seat_sections VALUES (1, 10), (2, 20), (3, 20), (4, 30);
-- Control: UNION without the keyword DISTINCT.
SELECT 'control', count(*) FROM (SELECT section FROM seat_sections WHERE seat_id = 91 UNION SELECT DISTINCT ON (1) section FROM seat_sections) s;
SELECT 'control', count(*) FROM (SELECT section FROM seat_sections WHERE seat_id = 92 UNION SELECT DISTINCT ON (1) section FROM seat_sections) s;
SELECT 'control', count(*) FROM (SELECT section FROM seat_sections WHERE seat_id = 93 UNION SELECT DISTINCT ON (1) section FROM seat_sections) s;
SELECT count(*) FROM (SELECT section FROM seat_sections WHERE seat_id = 91 UNION DISTINCT SELECT DISTINCT ON (1) section FROM seat_sections) s;
SELECT count(*) FROM (SELECT section FROM seat_sections WHERE seat_id = 92 UNION DISTINCT SELECT DISTINCT ON (1) section FROM seat_sections) s;
SELECT count(*) FROM (SELECT section FROM seat_sections WHERE seat_id = 93 UNION DISTINCT SELECT DISTINCT ON (1) section FROM seat_sections) s;

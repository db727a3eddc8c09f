-- DateStyle and IntervalStyle in input, output, workers, cached plans and stored definitions.
SET client_min_messages = warning;
CREATE TABLE shows (show_id int PRIMARY KEY, day date, starts timestamp, opens timestamptz, duration interval,
                    typed text);
SELECT create_distributed_table('shows', 'show_id') \g /dev/null
INSERT INTO shows VALUES
  (1, '2025-03-09', '2025-03-09 14:30:05.25', '2025-07-01 00:00+00', '1 year 2 mons 3 days 04:05:06.5', '01/02/03'),
  (2, '0044-03-15 BC', '0044-03-15 12:00 BC', '2025-01-01 00:00+00', '-1 day -00:00:00.5', '8 Jan 1999'),
  (3, 'infinity', '-infinity', NULL, '0', '10-Feb-11'),
  (4, '12345-01-02', '1999-12-31 23:59:59', '1850-01-01 00:00+00', '-10 mons 100:00:10', '1999-01-08');
SET TIME ZONE 'America/Chicago';
PREPARE list_shows AS
SELECT day, starts, opens, duration, day::text, concat(starts, '/', duration), ARRAY[opens]::text, typed::date,
       to_json(day), to_jsonb(opens), to_json(duration), make_date(2001, 2, 3)::text, interval '2 days'::text,
       make_date(2001, 2, 3) || '', format('%s', make_interval(1)), ROW(make_date(2001, 2, 3))::text
FROM shows ORDER BY show_id;
PREPARE parse_constant AS SELECT '01/02/03'::text::date;
SET DateStyle = ISO;
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET DateStyle = SQL;
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET DateStyle = DMY;
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET DateStyle = Postgres;
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET DateStyle = 'US';
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET DateStyle = German;
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET DateStyle = ISO, YMD;
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET IntervalStyle = iso_8601;
SHOW DateStyle;
EXECUTE list_shows;
EXECUTE parse_constant;
SELECT '04/05/06'::date;
SET DateStyle = ISO, SQL;
SET DateStyle = SQL, DMY;
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SELECT opens FROM shows WHERE show_id = 1;
SELECT show_id FROM shows WHERE day = '09/03/2025';
SELECT '03/13/2025'::date;
ALTER TABLE shows ADD COLUMN announced date DEFAULT '01/02/2020', ADD CHECK (announced >= '01/02/2020');
CREATE VIEW late_shows AS SELECT show_id, timestamptz '03/04/2020 10:00' AS since FROM shows WHERE day > '10/03/2025';
COPY shows (show_id, day) FROM STDIN;
5	11.03.2025
\.
COPY (SELECT day, duration FROM shows ORDER BY show_id) TO STDOUT;
CREATE INDEX ON shows ((day::text));
RESET DateStyle;
RESET IntervalStyle;
INSERT INTO shows (show_id) VALUES (6) RETURNING announced;
INSERT INTO shows (show_id, announced) VALUES (7, '2020-01-15');
SELECT * FROM late_shows ORDER BY 1;
DROP TABLE shows CASCADE;

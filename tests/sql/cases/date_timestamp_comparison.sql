-- Checks the comparison of timestamps with dates that are beyond their range.
CREATE TABLE deadlines (id int PRIMARY KEY, day date);
SELECT create_distributed_table('deadlines', 'id') \g /dev/null
INSERT INTO deadlines VALUES (1, '2202020-10-05'), (2, '2020-10-05'), (3, 'infinity'), (4, '4714-11-24 BC'), (5, '294277-01-01');
SET TimeZone = 'Asia/Tokyo';
SELECT id, day > timestamp '294276-12-31 23:59:59', day < timestamp 'infinity', day = timestamp '2020-10-05',
    timestamptz '2020-10-05' >= day, day > timestamptz '-infinity', day > timestamptz '294276-12-31 20:00+00'
    FROM deadlines ORDER BY id;
SELECT id FROM deadlines WHERE day BETWEEN timestamp '2021-01-01' AND timestamp 'infinity' ORDER BY id;
SELECT day::timestamp FROM deadlines WHERE id = 1;
DROP TABLE deadlines;

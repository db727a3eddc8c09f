CREATE TABLE events (starts timestamp PRIMARY KEY, dates date[]);
INSERT INTO events VALUES ('2025-01-01', '{{300000-01-01},{2025-01-01}}'), ('2025-01-02', '{300000-01-01,NULL}'),
  ('2025-01-03', '{}'), ('2025-01-04', NULL), ('infinity', '{300000-01-01}');
SELECT starts = ANY (dates), starts::timestamptz <= ALL (dates), starts > ANY (dates) FROM events ORDER BY starts;
SELECT starts FROM events WHERE starts = ANY ('{300000-01-01,2025-01-02}'::date[]);
SELECT starts FROM events WHERE starts >= ALL (ARRAY[date '300000-01-01', 'infinity']);
SELECT dates::timestamp[] FROM events;

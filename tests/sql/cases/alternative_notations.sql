-- Checks rare notations of intervals, time zones, fields and strings.
SELECT interval 'P00021015T103020', timestamptz '2026-01-01 12:00 NPT';
SELECT price(item) FROM (SELECT 5 AS price) AS item;
SELECT 'a' /* A block comment ends the string. */
    'b';
SELECT pg_size_pretty(size), pg_size_pretty(-size) FROM unnest(ARRAY[10.5, 10239.9, 10240, 20970495, 20970496, 1e25]) AS size;
SELECT interval 'P1e2D', interval 'PT1.5e1S', interval 'P1E-1Y', interval 'PT1234567890.1234567S';

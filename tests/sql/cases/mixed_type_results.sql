-- Checks the types and values of expressions that convert an operand.
SET client_min_messages = warning;
CREATE TABLE mixed_values (id int PRIMARY KEY, d date, t timestamp, z timestamptz, address inet, label text, duration interval);
SELECT create_distributed_table('mixed_values', 'id') \g /dev/null
SET TimeZone = 'UTC';
INSERT INTO mixed_values VALUES (1, '2025-06-10', '2025-06-10 12:00', '2025-06-10', '10.1.2.3', 'é');
SELECT nullif(d, t), nullif(d, z), nullif(t, d), nullif(t, z), nullif(z, t), nullif(d, '2025-06-10'), nullif(t, NULL) FROM mixed_values;
SELECT label || address, address || label, quote_literal(address), concat(address), format('%L', address), label || address::cidr FROM mixed_values;
SELECT (id || '0')::interval minute, '90'::text::interval day, '1:30'::varchar::interval minute to second, '{90}'::text::interval minute[] FROM mixed_values;
SELECT '2025-03-09' + interval '1 day';
SELECT interval '1-2 -3', interval '1-2';
SELECT max(i), min(i) FROM (VALUES (interval '45 days'), ('1 mon 15 days')) v (i);
SET TimeZone = 'ict-7';
SELECT to_char(z, 'TZ tz OF') FROM mixed_values;
SET TimeZone = '<+0330>-3:30';
SELECT to_char(z, 'TZ OF') FROM mixed_values;
SET DateStyle = 'Postgres';
SET TimeZone = 'UTC+3';
SELECT z, z::text FROM mixed_values;
SET TimeZone = '+05:30';
SELECT to_char(z, 'TZ OF'), z FROM mixed_values;
RESET DateStyle;
PREPARE mixed_range AS SELECT id FROM mixed_values WHERE z NOT BETWEEN SYMMETRIC $1 AND $1 - interval '1 day';
EXECUTE mixed_range('2025-06-12');
PREPARE mixed_bounds AS SELECT id FROM mixed_values WHERE $1 BETWEEN id AND $1 + 1;
EXECUTE mixed_bounds(1);
DROP TABLE mixed_values;

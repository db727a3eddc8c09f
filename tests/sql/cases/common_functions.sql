-- Checks the SQL syntax, storage and aggregates of what test_random_expressions.py does not cover.
CREATE TABLE function_samples (id int PRIMARY KEY, t time(2), z timetz, address inet, network cidr, y float8, seen timestamptz DEFAULT clock_timestamp());
SELECT create_distributed_table('function_samples', 'id') \g /dev/null
INSERT INTO function_samples VALUES (1, '23:59:59.996', '12:00+02', '10.0.0.1/8', '10.1', 2), (2, 'allballs', '10:00Z', '::1', '192.168.1.0/24', 4), (3, '2025-01-01 4:05 pm', '2025-07-01 05:00 America/Chicago', '9.255.0.1', '::/0', 9), (4, NULL, NULL, NULL, NULL, NULL);
SELECT id, t, z, address, network, address::text, address <<= '10.0.0.0/8' FROM function_samples ORDER BY z, id;
SELECT id FROM function_samples ORDER BY address;
SELECT min(t), max(z), min(address), count(*) FILTER (WHERE seen <= clock_timestamp() + '1 minute' AND clock_timestamp() >= now() - '1 minute'::interval) FROM function_samples;
SELECT regr_count(y, id), round(corr(y, id)::numeric, 9), round(covar_pop(y, id)::numeric, 9), round(covar_samp(y, id)::numeric, 9), round(regr_slope(y, id)::numeric, 9), round(regr_intercept(y, id)::numeric, 9), round(regr_r2(y, id)::numeric, 9), regr_avgx(y, id), regr_avgy(y, id), round(regr_sxx(y, id)::numeric, 9), round(regr_syy(y, id)::numeric, 9), round(regr_sxy(y, id)::numeric, 9) FROM function_samples;
SELECT corr(y, id), regr_count(y, id), covar_samp(y, id) FROM function_samples WHERE id = 1;
SELECT localtime = now()::time, current_time(0) IS NOT NULL, '12:00+02'::timetz AT TIME ZONE 'PST', date '2025-01-01' + time '1:30', (date '2025-01-01', date '2025-01-05') OVERLAPS (date '2025-01-04', interval '1 day');
SELECT '12:00 America/Chicago'::timetz;
SELECT '25:00'::time;
SELECT make_interval(days => 2, secs => 1.5), make_interval(1), make_interval(), make_date(day => 3, year => 2025, month => 2), age(timestamp '2025-03-01', timestamp '2024-01-31 12:00');
SELECT make_interval(fortnights => 1);
SELECT 'abc' SIMILAR TO '(a|b)%', 'a.c' NOT SIMILAR TO 'a_c', 'abc' SIMILAR TO 'a.c', 'a%' SIMILAR TO 'a#%' ESCAPE '#', substring('foobar' FROM 'o(.)b'), regexp_replace('<a><b>', '<.*?>', 'x'), regexp_replace(E'a\nb', '^', '>', 'gn');
SELECT format('%s|%-5s|%5s|%I|%L|%L|%2$s|%*s', 1, 'a', true, 'select', E'it''s\\', NULL, 3, 'x'), num_nulls(1, NULL), num_nonnulls(1, NULL), factorial(25), convert_to('é', 'LATIN1'), convert_from('\xc3a9', 'UTF8'), bit_count('\x07'::bytea);
SELECT n, hashtext(left('lock name with 2 blocks: é', n)), hashtextextended(repeat('é', n), -n) FROM generate_series(0, 26) n;
SELECT convert_from('\xff', 'UTF8');
SELECT to_char(timestamptz '2025-03-09 14:05:06Z', 'YYYY-MM-DD"T"HH24:MI:SS"Z"'), to_char(date '2025-03-09', 'FMDay, FMDDth FMMonth YYYY'), to_char(1234.5, 'FM9,999.00'), to_char(-0.04, '0.9'), to_char('NaN'::numeric, '999.9'), to_char(1e20::float8, '999'), to_char(1.1::float4, '9.99999999');
DROP TABLE function_samples;

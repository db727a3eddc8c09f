-- Range types: formats, operators, order and keys.
SET TIME ZONE 'Europe/Oslo';
SELECT '[1,5]'::int4range, ' (1,2) '::int8range, '(,)'::numrange, '[1.0,1.00]'::numrange, 'EmPty'::daterange, '[,3]'::int4range;
SELECT '["2025-01-01 10:00","2025-06-01 10:00+00"]'::tstzrange, '[2025-01-01,infinity]'::daterange, '(-infinity,2025-01-01)'::tsrange;
SELECT '[ 1 , "2"\3 )'::int4range, '[5,5)'::int4range, '(2147483647,2147483647)'::int4range, '[1,NaN]'::numrange;
SELECT '[5,1]'::int4range;
SELECT '[1,2147483647]'::int4range;
SELECT '[1,2'::int4range;
SELECT '[1,2,3]'::int4range;
SELECT '[1,2) x'::int4range;
SELECT '1,2'::int4range;
SELECT '["",2)'::int4range;
SELECT int4range(1, 2, '[[');
SELECT int4range(1, 2, NULL);
SELECT int4range(NULL, NULL), int8range(1, 3, '(]'), numrange(1, 2.5, '()'), daterange('2025-01-01', '2025-01-02', '[]'), tstzrange('2025-01-01', NULL);
SELECT to_json(int4range(1, 3)), jsonb_build_object(int4range(1, 2), ARRAY[numrange(1, 2)]), ROW(tsrange('2025-01-01', NULL), 1), '{"[1,2]",empty}'::int4range[];
SELECT json_agg(int4range(n, 9)), int4range(1, 2)::text::int8range, lower('ABC'), upper(NULL) FROM generate_series(1, 2) n;

CREATE TABLE spans (span numrange PRIMARY KEY, days daterange DEFAULT '[2025-01-01,2025-01-05]');
SELECT create_distributed_table('spans', 'span') \g /dev/null
INSERT INTO spans SELECT DISTINCT numrange(l, u, f) FROM unnest('{NULL,1,2}'::numeric[]) l, unnest('{2,3,NULL}'::numeric[]) u, unnest('{[],[),(],()}'::text[]) f;
INSERT INTO spans VALUES ('[1.00,2.0]');
SELECT span, lower(span), upper(span), isempty(span), lower_inc(span), upper_inc(span), lower_inf(span), upper_inf(span), span @> 2.0, 1.0 <@ span FROM spans ORDER BY span;
SELECT a.span, string_agg(concat(a.span && b.span, a.span @> b.span, a.span <@ b.span, a.span << b.span, a.span >> b.span, a.span &< b.span,
    a.span &> b.span, a.span -|- b.span, a.span < b.span, a.span * b.span, range_merge(a.span, b.span)), ' ' ORDER BY b.span)
FROM spans a, spans b GROUP BY 1 ORDER BY 1;
SELECT a.span, string_agg((a.span + b.span)::text, ' ' ORDER BY b.span) FROM spans a, spans b
WHERE a.span && b.span OR a.span -|- b.span OR isempty(b.span) GROUP BY 1 ORDER BY 1;
SELECT a.span, string_agg((a.span - b.span)::text, ' ' ORDER BY b.span) FROM spans a, spans b WHERE a.span &< b.span OR a.span &> b.span GROUP BY 1 ORDER BY 1;
SELECT int4range(1, 2) + int4range(3, 4);
SELECT int4range(1, 9) - int4range(3, 4);
SELECT int4range(1, 2, '[]') -|- '[3,4]', count(*) FROM spans WHERE span = '[1.0,3)' AND days @> date '2025-01-05';
SELECT span FROM spans WHERE span > '[2,3]' ORDER BY span DESC LIMIT 3;
CREATE VIEW open_hours AS SELECT '[2025-01-01 10:00,2025-01-01 12:00)'::tstzrange AS hours;
SET TIME ZONE 'UTC';
TABLE open_hours;
SELECT typname, typtype, typcategory, typarray, typstorage, rngsubtype FROM pg_type JOIN pg_range ON rngtypid = oid ORDER BY 1;
DROP VIEW open_hours;
DROP TABLE spans;

CREATE TABLE sales (id int PRIMARY KEY, code text, sold_at timestamptz);
INSERT INTO sales VALUES (1, 'a', '2025-01-01 12:00+00');
SELECT set_config('TimeZone', 'UTC', true), 'a' IN (SELECT code FROM sales WHERE sold_at::date > '2020-01-01') AND id > 0
FROM sales GROUP BY 'a' IN (SELECT code FROM sales WHERE sold_at::date > '2020-01-01') AND id > 0;
INSERT INTO sales VALUES (1, set_config('TimeZone', 'UTC', true))
ON CONFLICT (id) DO UPDATE SET code = (SELECT max(sold_at::date)::text FROM sales) RETURNING code;

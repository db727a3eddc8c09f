CREATE TABLE numbers (number int PRIMARY KEY);
SELECT create_distributed_table('numbers', 'number') \gset
INSERT INTO numbers SELECT generate_series(1, 5);
CREATE FUNCTION list_rows(query text) RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY EXECUTE query;
EXCEPTION WHEN division_by_zero THEN
  RETURN NEXT -1;
END $$;
SELECT array_agg(value) FROM list_rows('SELECT 10 / (3 - n) FROM generate_series(1, 5) AS n') AS value;
SELECT array_agg(value) FROM list_rows('SELECT 10 / (3 - n) FROM (SELECT number FROM numbers ORDER BY 1 OFFSET 0) AS t (n)') AS value;
SELECT array_agg(value) FROM list_rows('SELECT count(*)::int FROM numbers UNION ALL SELECT number / 0 FROM numbers') AS value;

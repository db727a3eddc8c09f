CREATE TYPE mood AS ENUM ('a', 'b');
CREATE TABLE orders (id int PRIMARY KEY, created_at timestamp, note varchar, details jsonb, amount int);
INSERT INTO orders VALUES (1, '2025-01-02 12:00', 'a', '{}', 1);
CREATE FUNCTION try_change(definition text, change text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE 'CREATE INDEX orders_index ON orders ' || definition;
  EXECUTE 'ALTER TABLE orders ' || change;
  RAISE SQLSTATE 'OK000' USING MESSAGE = pg_get_indexdef('orders_index'::regclass);
EXCEPTION
  WHEN SQLSTATE 'OK000' THEN RETURN SQLERRM;
  WHEN OTHERS THEN RETURN SQLSTATE;
END $$;
SELECT 'control', try_change('(created_at)', 'ALTER created_at TYPE timestamptz');
SELECT try_change('((created_at::date))', 'ALTER created_at TYPE timestamptz');
SELECT try_change('(date_trunc(''day'', created_at))', 'ALTER created_at TYPE timestamptz');
SELECT try_change('(id) WHERE created_at > ''2025-01-02''', 'ALTER created_at TYPE timestamptz');
SELECT try_change('((created_at::date))', 'ALTER amount TYPE bigint, ALTER created_at TYPE timestamptz');
SELECT try_change('((created_at::date))', 'ALTER created_at TYPE timestamp(0)');
SELECT try_change('((created_at::date))', 'ALTER amount TYPE bigint');
SELECT try_change('(lower(note))', 'ALTER note TYPE mood USING note::mood');
SELECT try_change('(lower(note))', 'ALTER note TYPE text');
SELECT try_change('((amount::text))', 'ALTER amount TYPE date USING ''2025-01-01''');
SELECT try_change('(details)', 'ALTER details TYPE json');
SELECT try_change('(id) INCLUDE (details)', 'ALTER details TYPE json');
SELECT try_change('(amount)', 'ALTER id TYPE json USING to_json(id)');
SELECT try_change('(note varchar_pattern_ops)', 'ALTER note TYPE int USING 1');
SELECT try_change('(note varchar_pattern_ops)', 'ALTER note TYPE text');
SELECT try_change('(amount int4_ops)', 'ALTER amount TYPE bigint');
SELECT try_change('((amount + 1) int4_ops)', 'ALTER amount TYPE bigint');
SELECT try_change('(note text_ops)', 'ALTER note TYPE int USING 1');
SELECT try_change('(note COLLATE "C")', 'ALTER note TYPE int USING 1');
CREATE EXTENSION citext;
CREATE TABLE users (id int PRIMARY KEY, email varchar(80), country char(2), code text COLLATE "C");
CREATE INDEX ON users (email varchar_pattern_ops);
CREATE INDEX ON users (country bpchar_pattern_ops);
CREATE INDEX ON users (code COLLATE "C");
INSERT INTO users VALUES (1, 'A@x', 'd', '7');
ALTER TABLE users ALTER email TYPE citext, ALTER country TYPE text, ALTER code TYPE int USING code::int;
SELECT id FROM users WHERE email = 'a@X' AND country = 'd' AND code = 7;

CREATE SEQUENCE ids;
CREATE TABLE items AS SELECT generate_series(1, 3) AS id;
CREATE FUNCTION add_strictly(a bigint, b bigint DEFAULT nextval('ids')) RETURNS bigint STRICT
  LANGUAGE plpgsql AS 'BEGIN RETURN a + b; END';
SELECT 'control', nextval('ids') > 0 AND true, nextval('ids') < 0 OR NULL, concat(NULL, nextval('ids'));
SELECT count(*) FROM items WHERE nextval('ids') > 0 AND false;
SELECT count(*) FROM items WHERE nextval('ids') > 0 OR 1 = 1;
SELECT NULL + nextval('ids'), nextval('ids') || NULL::text, add_strictly(NULL), add_strictly(nextval('ids'), NULL);
SELECT last_value FROM ids;
CREATE FUNCTION make_record(a bigint, b bigint, OUT x int, OUT y int) STRICT LANGUAGE sql AS 'SELECT 1, 2';
SELECT * FROM make_record(NULL, nextval('ids'));
SELECT last_value FROM ids;
SELECT 'control', NULL + count(*) * random() FROM items;
SELECT 'control', (random(), 1) < (NULL, 2);

CREATE TABLE calls (n int);
CREATE FUNCTION log_call(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (n) RETURNING n';
CREATE FUNCTION add_inlined(a int, b int) RETURNS int STRICT IMMUTABLE RETURN a + b;
CREATE FUNCTION is_off() RETURNS bool STABLE RETURN false;
SELECT log_call(1) > 0 AND NOT true, log_call(2) > 0 OR NULL IS NULL, log_call(3) > 0 AND 1 IN (2, 3);
SELECT log_call(4) > 0 AND is_off(), add_inlined(log_call(5), NULL), log_call(6) + nullif(1, 1);
SELECT log_call(7) + (log_call(8) + NULL)::int, log_call(9) > 0 AND (log_call(10) > 0 AND false);
SELECT log_call(11) BETWEEN NULL AND NULL, log_call(12) IN (NULL), (log_call(13), 1) = (1, 2);
SELECT count(*) FROM items WHERE log_call(14) > id AND log_call(15) > NULL;
SELECT count(*) FROM items a JOIN items b ON log_call(16) > a.id + b.id OR true;
SELECT count(*) FROM items GROUP BY id HAVING log_call(17) > count(*) OR true;
SELECT sum(log_call(18) * NULL::int), count(*) FILTER (WHERE log_call(19) > 0 AND false) FROM items;
SELECT log_call(20) > 0 AND is_set FROM (SELECT false AS is_set) flags;
UPDATE items SET id = coalesce(log_call(21) + NULL, id) WHERE log_call(22) > 0 OR true RETURNING log_call(23) + NULL;
DELETE FROM items WHERE log_call(24) > id AND false;
INSERT INTO items VALUES (log_call(25) + NULL);
SELECT (SELECT log_call(26)) + NULL;
SELECT log_call(28) + (id + NULL), log_call(29) + CASE WHEN 1 = 0 THEN id END FROM items WHERE id = 1;
DO 'DECLARE flag bool; BEGIN flag := log_call(27) > 0 AND false; END';
SELECT array_agg(n ORDER BY n) FROM calls;

-- The plan of a recurring statement must not ignore the values of its literals.
SELECT format('SELECT log_call(%s) > 0 AND %s = 0', n, n % 2) FROM generate_series(31, 40) n \gexec
-- These constructs keep their calls.
SELECT log_call(41) > 0 AND NULL, (ARRAY[log_call(42)])[NULL], log_call(43) = ANY (NULL::int[]);
SELECT (1, log_call(44)) < (1, NULL), log_call(45) IN (1, NULL), greatest(log_call(46), NULL);
SELECT log_call(47) > 0 OR ARRAY[1]::text = '{1}', log_call(48) > 0 OR to_json(1)::text = '1';
SELECT count(*) FROM (SELECT generate_series(log_call(49), NULL)) series;
SELECT count(*) FROM (VALUES (1)) v (id) WHERE NOT (log_call(50) > id AND NULL);
SELECT array_agg(n ORDER BY n) FROM calls;

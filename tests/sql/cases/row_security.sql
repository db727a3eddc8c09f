-- Row security policies in scans, joins, writes, views, routines and prepared statements.
SET client_min_messages = warning;
CREATE ROLE policy_owner;
CREATE ROLE policy_tenant;
CREATE ROLE policy_auditor;
CREATE SCHEMA secured AUTHORIZATION policy_owner;
GRANT ALL ON SCHEMA secured TO PUBLIC;
SET search_path = secured, public;
SET ROLE policy_owner;
CREATE TABLE orders (id int PRIMARY KEY, tenant int NOT NULL, code text UNIQUE, note text, total int CHECK (total >= 0));
CREATE TABLE refunds (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
CREATE TABLE members (member name, tenant int, PRIMARY KEY (member, tenant));
SELECT create_distributed_table('orders', 'id') \g /dev/null
INSERT INTO orders SELECT id, id % 2, 'C' || id, CASE WHEN id % 2 = 1 THEN id::text ELSE 'secret' END, id * 10 FROM generate_series(1, 12) id;
INSERT INTO refunds VALUES (1, 1), (2, 2), (3, 3), (11, 11);
INSERT INTO members VALUES ('policy_tenant', 1);
CREATE VIEW owner_orders AS SELECT * FROM orders;
CREATE VIEW invoker_orders WITH (security_invoker) AS SELECT * FROM orders WHERE total > 0;
CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM orders); END';
CREATE FUNCTION count_as_owner() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count_orders()';
CREATE FUNCTION reject_secret(value text) RETURNS bool LANGUAGE plpgsql COST 0.0001 AS $$BEGIN ASSERT value IS DISTINCT FROM 'secret'; RETURN true; END$$;
CREATE FUNCTION is_member(int) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN EXISTS (SELECT FROM members WHERE member = current_user AND tenant = $1); END';
GRANT ALL ON ALL TABLES IN SCHEMA secured TO PUBLIC;
PREPARE order_count AS SELECT count(*) FROM orders;
PREPARE order_note AS SELECT note FROM orders WHERE id = $1;
SET shop.tenant = 1;

-- Without a policy, only the owner sees rows.
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
EXECUTE order_count;
SET ROLE policy_tenant;
EXECUTE order_count;
INSERT INTO orders VALUES (20, 1, 'C20', '20', 0);
UPDATE orders SET total = 0;
ALTER TABLE orders DISABLE ROW LEVEL SECURITY;
CREATE POLICY own ON orders USING (true);

-- The same statements run under each form of a policy.
SELECT $$
EXECUTE order_count;
EXECUTE order_note(1);
EXECUTE order_note(2);
SELECT count(*) FROM orders WHERE code = 'C2';
SELECT min(id), max(id), count_orders(), count_as_owner() FROM orders;
SELECT count(*) FROM orders WHERE note::int > 0;
SELECT count(*) FROM orders WHERE id = 2 AND note::int > 0;
SELECT count(*) FROM orders WHERE reject_secret(note);
SELECT count(*) FROM orders WHERE (code = 'C2' AND note::int > 0) OR (id = 4 AND note::int > 0);
SELECT id FROM orders ORDER BY note::int DESC LIMIT 2;
SELECT number FROM (SELECT note::int AS number FROM orders) numbers WHERE number < 4 ORDER BY 1;
SELECT note::int % 3, count(*) FROM orders GROUP BY 1 HAVING note::int % 3 > 0 ORDER BY 1;
SELECT refunds.id, total FROM refunds LEFT JOIN orders ON orders.id = order_id ORDER BY 1;
SELECT refunds.id, orders IS NULL FROM orders RIGHT JOIN refunds ON note::int = order_id ORDER BY 1;
SELECT count(*) FROM orders a JOIN orders b USING (id) WHERE a.note::int = b.note::int;
SELECT id FROM refunds WHERE EXISTS (SELECT FROM orders WHERE note::int = order_id) ORDER BY 1;
SELECT id FROM refunds WHERE order_id IN (SELECT note::int FROM orders WHERE orders.id >= refunds.id) ORDER BY 1;
SELECT id, (SELECT note::int FROM orders WHERE orders.id = order_id) FROM refunds ORDER BY 1;
SELECT id FROM orders WHERE EXISTS (SELECT FROM refunds WHERE order_id = note::int) ORDER BY 1;
WITH visible AS (SELECT note FROM orders UNION ALL SELECT note FROM orders) SELECT count(*) FROM visible WHERE note::int > 5;
SELECT count(*) FROM owner_orders;
SELECT count(*) FROM invoker_orders WHERE note::int > 0;
SELECT id FROM orders WHERE note::int < 4 ORDER BY id FOR UPDATE;
SELECT id FROM orders ORDER BY id LIMIT 2 FOR SHARE SKIP LOCKED;
SELECT * FROM refunds JOIN orders ON order_id = note::int ORDER BY 1 FOR UPDATE;
SELECT orders.id, refunds.id FROM orders LEFT JOIN refunds ON order_id = orders.id WHERE reject_secret(note) ORDER BY 1 LIMIT 3 FOR UPDATE OF orders;
SELECT a.id, b.id FROM orders a, orders b WHERE a.note::int = b.note::int + 2 ORDER BY 1 FOR KEY SHARE;
SELECT orders.id FROM refunds LEFT JOIN orders ON order_id = orders.id FOR UPDATE OF orders;
SELECT min(id), max(id) FROM orders WHERE reject_secret(note);
SELECT DISTINCT id FROM orders WHERE reject_secret(note) ORDER BY id LIMIT 2;
SELECT id, count(*) FROM orders WHERE reject_secret(note) GROUP BY id ORDER BY id LIMIT 2;
SELECT id, lag(note::int) OVER (ORDER BY id) FROM orders WHERE reject_secret(note) ORDER BY id LIMIT 3;
SELECT id, reject_secret(note) FROM orders ORDER BY id LIMIT 2 FOR UPDATE NOWAIT;
SELECT id FROM orders WHERE id = 3 AND note::int > current_setting('shop.tenant')::int;
SELECT number FROM orders, generate_series(1, note::int) number WHERE id <= 2 AND number <= current_setting('shop.tenant')::int;
COPY orders (tenant) TO STDOUT;
CREATE TABLE copied AS SELECT * FROM orders;
SELECT count(*) FROM copied;
DROP TABLE copied;
INSERT INTO orders VALUES (20, 1, 'C20', '20', 0), (21, 0, 'C21', '21', 0);
INSERT INTO orders VALUES (20, 0, 'C20', '20', -1);
INSERT INTO invoker_orders VALUES (20, 0, 'C20', '20', 0);
INSERT INTO orders VALUES (20, 0, 'C1', '20', 0) ON CONFLICT DO NOTHING;
INSERT INTO orders VALUES (20, 1, 'C2', '20', 0) ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO orders VALUES (20, 1, 'C20', '20', 0) RETURNING id;
INSERT INTO refunds VALUES (4, 4) RETURNING id;
UPDATE orders SET tenant = 0 WHERE id = 1;
UPDATE orders SET tenant = 0, id = 30 WHERE id = 20;
UPDATE orders SET id = 30 WHERE id = 20 RETURNING id;
UPDATE orders SET total = 0 WHERE id = 2 RETURNING note;
UPDATE orders SET total = note::int WHERE note::int = 3 RETURNING total;
UPDATE orders SET total = total + 1 FROM refunds WHERE order_id = note::int AND refunds.id < 3 RETURNING total;
UPDATE invoker_orders SET total = 1 WHERE note::int = 5 RETURNING id;
UPDATE owner_orders SET total = 2 WHERE id = 2 RETURNING id;
DELETE FROM orders WHERE id = 2 RETURNING id;
DELETE FROM orders WHERE note::int = 30 OR id = 30 RETURNING id;
DELETE FROM refunds WHERE id = 4;
INSERT INTO orders VALUES (2, 1, 'X', '0', 0) ON CONFLICT (id) DO UPDATE SET total = orders.note::int;
INSERT INTO orders VALUES (40, 1, 'C2', '0', 0) ON CONFLICT (code) DO UPDATE SET total = orders.note::int;
INSERT INTO orders VALUES (2, 1, 'X', '0', 0) ON CONFLICT (id) DO UPDATE SET total = 0 WHERE orders.tenant = excluded.tenant;
INSERT INTO orders VALUES (1, 1, 'X', '0', 0) ON CONFLICT (id) DO UPDATE SET tenant = 0;
INSERT INTO orders VALUES (40, 1, 'C1', '0', 0) ON CONFLICT (code) DO UPDATE SET tenant = 0;
INSERT INTO orders VALUES (1, 0, 'X', '0', 0) ON CONFLICT (id) DO UPDATE SET total = 7;
INSERT INTO orders VALUES (1, 1, 'X', '0', 0) ON CONFLICT (id) DO UPDATE SET total = 7 RETURNING total;
$$ AS statements \gset
SET ROLE policy_owner;
CREATE POLICY own ON orders USING (tenant = current_setting('shop.tenant')::int);
SET ROLE policy_tenant;
SELECT trim(regexp_split_to_table(trim(:'statements', E'\n'), E'\n')) \gexec
\set FETCH_COUNT 2
SELECT query FROM regexp_split_to_table(:'statements', E'\n') query WHERE query LIKE 'SELECT %' \gexec
\unset FETCH_COUNT
\copy orders FROM '/dev/null'
SET ROLE policy_owner;
ALTER POLICY own ON orders USING (tenant IN (SELECT tenant FROM members WHERE member = current_user));
SET ROLE policy_tenant;
SELECT trim(regexp_split_to_table(trim(:'statements', E'\n'), E'\n')) \gexec
\set FETCH_COUNT 2
SELECT query FROM regexp_split_to_table(:'statements', E'\n') query WHERE query LIKE 'SELECT %' \gexec
\unset FETCH_COUNT
SET ROLE policy_owner;
ALTER POLICY own ON orders USING (EXISTS (SELECT FROM members WHERE member = current_user AND members.tenant = orders.tenant));
SET ROLE policy_tenant;
SELECT trim(regexp_split_to_table(trim(:'statements', E'\n'), E'\n')) \gexec
\set FETCH_COUNT 2
SELECT query FROM regexp_split_to_table(:'statements', E'\n') query WHERE query LIKE 'SELECT %' \gexec
\unset FETCH_COUNT
SET ROLE policy_owner;
ALTER POLICY own ON orders USING (is_member(tenant));
SET ROLE policy_tenant;
SELECT trim(regexp_split_to_table(trim(:'statements', E'\n'), E'\n')) \gexec
\set FETCH_COUNT 2
SELECT query FROM regexp_split_to_table(:'statements', E'\n') query WHERE query LIKE 'SELECT %' \gexec
\unset FETCH_COUNT

-- Errors and statistics reveal no values.
DO $$DECLARE detail text; BEGIN
  INSERT INTO orders VALUES (50, 1, 'C2', '0', 0);
EXCEPTION WHEN unique_violation THEN
  GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
  ASSERT detail = '';
END$$;
RESET ROLE;
ANALYZE orders;
SET ROLE policy_tenant;
SELECT count(*), row_security_active('orders'), row_security_active('refunds') FROM pg_stats WHERE schemaname = 'secured' AND tablename = 'orders';
SET row_security = off;
EXECUTE order_count;
RESET row_security;

-- Commands, roles and restrictive policies.
SET ROLE policy_owner;
DROP POLICY own ON orders;
CREATE POLICY reads ON orders FOR SELECT TO policy_tenant, policy_auditor USING (id <= 6);
CREATE POLICY audits ON orders FOR SELECT TO policy_auditor USING (id = 12);
CREATE POLICY updates ON orders FOR UPDATE USING (id BETWEEN 5 AND 8) WITH CHECK (total < 1000);
CREATE POLICY inserts ON orders FOR INSERT WITH CHECK (true);
CREATE POLICY small ON orders AS RESTRICTIVE USING (id <> 3 AND id < 100);
CREATE FUNCTION raise_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id = NEW.id + 100; RETURN NEW; END';
CREATE TRIGGER raise_id BEFORE INSERT ON orders FOR EACH ROW WHEN (NEW.note = 'raise id') EXECUTE FUNCTION raise_id();
SET ROLE policy_tenant;
SELECT id FROM orders ORDER BY 1;
SELECT id FROM orders ORDER BY 1 FOR SHARE;
SELECT a.id, b.id FROM orders a JOIN orders b ON a.id = b.id + 1 ORDER BY 1 FOR UPDATE OF a;
SELECT a.id, b.id FROM orders a JOIN orders b ON a.id = b.id + 1 ORDER BY 1 FOR UPDATE;
SELECT id FROM (SELECT * FROM invoker_orders) locked ORDER BY 1 FOR UPDATE;
UPDATE orders SET note = 'all';
UPDATE orders SET note = 'read' WHERE id > 0;
UPDATE orders SET total = 1000 WHERE id = 5;
UPDATE orders SET id = 70 WHERE id = 5;
INSERT INTO orders VALUES (60, 0, 'C60', '', 0);
INSERT INTO orders VALUES (61, 0, 'C61', '', 0) RETURNING id;
INSERT INTO orders VALUES (100, 0, 'C100', '', 0);
INSERT INTO orders VALUES (62, 0, 'C62', 'raise id', 0);
DELETE FROM orders;
EXECUTE order_count;
RESET ROLE;
GRANT policy_auditor TO policy_tenant;
SET ROLE policy_tenant;
EXECUTE order_count;
RESET ROLE;
ALTER ROLE policy_tenant BYPASSRLS;
SET ROLE policy_tenant;
EXECUTE order_count;
SET ROLE policy_owner;
ALTER TABLE orders FORCE ROW LEVEL SECURITY;
EXECUTE order_count;
RESET ROLE;
SELECT count(*) FROM owner_orders;
SELECT id, note FROM orders WHERE note IN ('all', 'read') ORDER BY 1;

-- A cascade ignores the policies of the referencing table.
ALTER TABLE refunds ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
ALTER TABLE orders NO FORCE ROW LEVEL SECURITY;
SET ROLE policy_owner;
DELETE FROM orders WHERE id = 11;
RESET ROLE;
SELECT id FROM refunds ORDER BY 1;

-- Definitions and dependencies.
CREATE POLICY reads ON orders USING (true);
CREATE POLICY invalid ON orders FOR SELECT WITH CHECK (true);
CREATE POLICY invalid ON orders FOR INSERT USING (true);
CREATE POLICY invalid ON orders USING (count(*) > 0);
CREATE POLICY invalid ON orders USING (id);
CREATE POLICY invalid ON orders TO missing_role USING (true);
CREATE POLICY invalid ON owner_orders USING (true);
DROP POLICY missing ON orders;
DROP POLICY IF EXISTS missing ON orders;
ALTER POLICY small ON orders RENAME TO limited;
COMMENT ON POLICY limited ON orders IS 'comment';
ALTER TABLE orders RENAME total TO amount;
SELECT policyname, permissive, roles, cmd, qual, with_check FROM pg_policies WHERE schemaname = 'secured' ORDER BY 1;
SELECT obj_description(oid, 'pg_policy') FROM pg_policy WHERE polname = 'limited';
SELECT relname, relrowsecurity, relforcerowsecurity FROM pg_class WHERE oid IN ('orders'::regclass, 'refunds'::regclass, 'members'::regclass) ORDER BY 1;
CREATE POLICY recursive ON refunds USING (id IN (SELECT id FROM refunds));
CREATE POLICY by_member ON members USING (is_member(tenant));
CREATE POLICY by_table ON orders USING (EXISTS (SELECT FROM members WHERE member = current_user));
SET ROLE policy_auditor;
SELECT * FROM refunds;
RESET ROLE;
ALTER TABLE refunds ALTER id TYPE bigint;
ALTER TABLE members ALTER member TYPE text;
ALTER TABLE members DROP member;
DROP FUNCTION is_member;
DROP FUNCTION is_member CASCADE;
DROP TABLE members;
DROP TABLE members CASCADE;
ALTER TABLE orders DROP amount CASCADE;
DROP ROLE policy_auditor;
DROP OWNED BY policy_auditor;
SELECT policyname, roles FROM pg_policies WHERE schemaname = 'secured' ORDER BY 1;
DROP SCHEMA secured CASCADE;
DROP ROLE policy_owner, policy_tenant, policy_auditor;

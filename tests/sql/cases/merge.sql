-- MERGE: clauses, constraints, triggers, privileges and row security.
CREATE TABLE accounts (id int PRIMARY KEY, unused int, code text UNIQUE, balance int NOT NULL DEFAULT 7 CHECK (balance < 1000),
  doubled int GENERATED ALWAYS AS (balance * 2) STORED, tags text[]);
SELECT create_distributed_table('accounts', 'id') \g /dev/null
ALTER TABLE accounts DROP unused;
CREATE TABLE changes (line int PRIMARY KEY, id int, amount int, kind text);
SELECT create_distributed_table('changes', 'line') \g /dev/null
INSERT INTO accounts (id, code, balance) SELECT n, 'c' || n, n * 10 FROM generate_series(1, 6) n;
INSERT INTO changes VALUES (1, 1, 5, 'add'), (2, 2, 0, 'close'), (3, 3, 9, 'rename'), (4, 4, 1, 'ignore'),
  (5, 10, 3, 'add'), (6, 11, 0, 'default'), (7, 12, 0, 'ignore');
MERGE INTO accounts a USING changes c ON a.id = c.id
WHEN MATCHED AND kind = 'ignore' THEN DO NOTHING
WHEN MATCHED AND kind = 'close' THEN DELETE
WHEN MATCHED AND kind = 'rename' THEN UPDATE SET code = 'r' || line, tags[1] = kind
WHEN MATCHED THEN UPDATE SET balance = balance + 100 / amount
WHEN NOT MATCHED AND kind = 'add' THEN INSERT (id, balance) VALUES (id, 30 / amount)
WHEN NOT MATCHED AND kind = 'default' THEN INSERT VALUES (c.id, kind, DEFAULT);
SELECT * FROM accounts ORDER BY id;

-- Sources, subqueries and parameters.
WITH totals AS (SELECT id, sum(amount) AS total FROM changes GROUP BY id)
MERGE INTO accounts USING totals ON accounts.id = totals.id AND totals.id IN (SELECT id FROM changes WHERE amount > 2)
WHEN MATCHED AND EXISTS (SELECT FROM changes WHERE id = accounts.id AND kind = 'add')
  THEN UPDATE SET (balance, code) = (SELECT total, 's' || accounts.id);
MERGE INTO accounts USING generate_series(5, 8) n ON id = n
WHEN NOT MATCHED THEN INSERT (id, code) VALUES (n, (SELECT max(kind) || n FROM changes WHERE line < n))
WHEN MATCHED THEN UPDATE SET balance = DEFAULT;
MERGE INTO accounts a USING changes c JOIN accounts b USING (id) ON a.id = b.id + 1 AND EXISTS (SELECT FROM changes WHERE line = a.id)
WHEN MATCHED THEN UPDATE SET tags = ARRAY[b::text];
PREPARE deposit AS MERGE INTO accounts USING (SELECT $1::int AS id) s ON accounts.id = s.id
WHEN MATCHED THEN UPDATE SET balance = balance + $2 WHEN NOT MATCHED THEN INSERT (id, balance) VALUES (s.id, $2);
EXECUTE deposit(20, 1);
EXECUTE deposit(20, 2);
DO $$ DECLARE step int := 4; affected int; BEGIN
  MERGE INTO accounts USING (VALUES (20), (21)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET balance = balance + step;
  GET DIAGNOSTICS affected = ROW_COUNT;
  UPDATE accounts SET code = FOUND::text || affected WHERE id = 20;
END $$;
MERGE INTO accounts USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT (id) VALUES (30);
MERGE INTO accounts USING changes ON true WHEN MATCHED THEN DO NOTHING;
SELECT * FROM accounts ORDER BY id;

-- Keys move between shards, and pass from a deleted or updated row to another.
MERGE INTO accounts a USING (VALUES (1, 1, 'd'), (2, 3, 'u'), (3, 99, 'i')) v (position, id, kind) ON a.id = v.id
WHEN MATCHED AND kind = 'd' THEN DELETE
WHEN MATCHED THEN UPDATE SET id = 103, code = 'moved'
WHEN NOT MATCHED THEN INSERT (id, code) VALUES (40, 'fresh');
SELECT * FROM accounts WHERE code = 'moved';
SELECT * FROM accounts WHERE id = 103;

-- Errors leave no change.
MERGE INTO accounts USING (VALUES (4), (4)) v (n) ON id = n WHEN MATCHED THEN DELETE;
MERGE INTO accounts USING (VALUES (4, 1), (4, 2)) v (n, k) ON id = n WHEN MATCHED AND k = 1 THEN UPDATE SET id = 204 WHEN MATCHED THEN DELETE;
MERGE INTO accounts USING (VALUES (50), (50)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n);
MERGE INTO accounts USING (VALUES (4), (50)) v (n) ON id = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, code) VALUES (n, 'moved');
MERGE INTO accounts USING (VALUES (4), (50)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET balance = 1000 WHEN NOT MATCHED THEN INSERT (id) VALUES (n);
MERGE INTO accounts USING (VALUES (50)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;
WITH updated AS (UPDATE accounts SET balance = 1 WHERE id = 4 RETURNING id)
MERGE INTO accounts USING updated ON accounts.id = updated.id WHEN MATCHED THEN DELETE;
MERGE INTO accounts USING changes ON true WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DELETE;
MERGE INTO accounts USING accounts ON true WHEN MATCHED THEN DELETE;
MERGE INTO accounts USING changes ON true WHEN NOT MATCHED AND balance > 0 THEN DO NOTHING;
MERGE INTO accounts USING changes ON true WHEN NOT MATCHED THEN INSERT VALUES (accounts.id);
MERGE INTO accounts USING changes ON true WHEN NOT MATCHED THEN INSERT (id, code) VALUES (1);
MERGE INTO accounts USING changes ON true WHEN MATCHED THEN UPDATE SET doubled = 1;
MERGE INTO accounts USING changes ON true WHEN MATCHED AND count(*) > 0 THEN DELETE;
MERGE INTO accounts USING changes ON id = 1 WHEN MATCHED THEN DELETE;
WITH m AS (MERGE INTO accounts USING changes ON true WHEN MATCHED THEN DELETE) SELECT 1;
COPY (MERGE INTO accounts USING changes ON true WHEN MATCHED THEN DELETE) TO STDOUT;
CREATE VIEW account_view AS SELECT id FROM accounts;
MERGE INTO account_view USING changes ON true WHEN MATCHED THEN DELETE;
BEGIN READ ONLY;
MERGE INTO accounts USING changes ON false WHEN MATCHED THEN DELETE;
ROLLBACK;
SELECT * FROM accounts ORDER BY id;

-- Foreign keys, identity columns, a table without a key, and several chunks.
CREATE TABLE entries (number int GENERATED ALWAYS AS IDENTITY, account_id int REFERENCES accounts ON DELETE CASCADE, amount int);
SELECT create_distributed_table('entries', 'account_id') \g /dev/null
MERGE INTO entries USING generate_series(1, 9000) n ON amount = n WHEN NOT MATCHED THEN INSERT (account_id, amount) VALUES (4 + n % 3, n);
MERGE INTO entries USING generate_series(4001, 13000) n ON amount = n
WHEN MATCHED AND n % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = -amount
WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (0, 7, n);
MERGE INTO entries USING (SELECT generate_series(1, 13000) UNION ALL SELECT 1) v (n) ON amount = n WHEN MATCHED THEN DELETE;
MERGE INTO entries USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT (account_id) VALUES (999);
MERGE INTO accounts USING (VALUES (4), (5)) v (n) ON id = n WHEN MATCHED AND n = 4 THEN DELETE WHEN MATCHED THEN UPDATE SET balance = 0;
SELECT account_id, count(*), sum(amount) FROM entries GROUP BY 1 ORDER BY 1;

-- Triggers.
CREATE TABLE calls (id serial PRIMARY KEY, line text);
CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, OLD, NEW, (SELECT count(*) FROM accounts)));
  IF NEW.balance < 0 THEN RETURN NULL; END IF;
  IF TG_WHEN = 'BEFORE' AND NEW.balance = 77 THEN NEW.id := NEW.id + 300; END IF;
  RETURN coalesce(NEW, OLD);
END $$;
CREATE FUNCTION record_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) SELECT TG_OP || ' ' || coalesce(string_agg(id::text, ',' ORDER BY id), '') FROM changed_rows;
  RETURN NULL;
END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER b AFTER INSERT OR UPDATE OF balance OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER c BEFORE INSERT OR UPDATE OR DELETE ON accounts EXECUTE FUNCTION record_call();
CREATE TRIGGER d AFTER INSERT ON accounts REFERENCING NEW TABLE changed_rows EXECUTE FUNCTION record_rows();
CREATE TRIGGER e AFTER UPDATE ON accounts REFERENCING OLD TABLE changed_rows EXECUTE FUNCTION record_rows();
CREATE TRIGGER f AFTER DELETE ON accounts REFERENCING OLD TABLE changed_rows EXECUTE FUNCTION record_rows();
\set take_calls 'WITH d AS (DELETE FROM calls RETURNING *) SELECT line FROM d ORDER BY id'
PREPARE set_balance AS MERGE INTO accounts USING (SELECT $1::int, $2::int) v (n, amount) ON id = n
WHEN MATCHED AND amount = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET balance = amount
WHEN NOT MATCHED THEN INSERT (id, balance) VALUES (n, amount);
EXECUTE set_balance(60, 77);
EXECUTE set_balance(20, 77);
EXECUTE set_balance(30, -1);
EXECUTE set_balance(5, 0);
:take_calls;
DROP TRIGGER a ON accounts;
MERGE INTO accounts USING (VALUES (6), (7), (8), (61), (62)) v (n) ON id = n
WHEN MATCHED AND n = 7 THEN DELETE WHEN MATCHED THEN UPDATE SET balance = n
WHEN NOT MATCHED THEN INSERT (id) VALUES (n);
WITH d AS (DELETE FROM calls RETURNING *) SELECT line FROM d ORDER BY line COLLATE "C";
SELECT * FROM accounts ORDER BY id;
SELECT account_id, count(*) FROM entries GROUP BY 1 ORDER BY 1;

-- Privileges and policies.
SET client_min_messages = warning;
CREATE ROLE merge_tenant;
CREATE TABLE notes (id int PRIMARY KEY, tenant int, body text);
SELECT create_distributed_table('notes', 'id') \g /dev/null
CREATE TABLE tenants (id int PRIMARY KEY);
INSERT INTO tenants VALUES (1);
INSERT INTO notes VALUES (1, 1, '1'), (2, 2, 'secret'), (3, 1, '3'), (4, 1, '4');
GRANT SELECT ON notes, tenants TO merge_tenant;
GRANT UPDATE, INSERT ON notes TO merge_tenant;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY reads ON notes FOR SELECT USING (tenant = 1);
CREATE POLICY updates ON notes FOR UPDATE USING (id <> 3) WITH CHECK (EXISTS (SELECT FROM tenants WHERE tenants.id = length(body)));
CREATE POLICY inserts ON notes FOR INSERT WITH CHECK (id < 100);
CREATE POLICY deletes ON notes FOR DELETE USING (id <> 4);
SET ROLE merge_tenant;
MERGE INTO notes USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN DELETE;
RESET ROLE;
GRANT DELETE ON notes TO merge_tenant;
SET ROLE merge_tenant;
MERGE INTO notes USING (VALUES (1), (2)) v (n) ON body::int = n WHEN MATCHED THEN UPDATE SET body = '9' WHEN NOT MATCHED THEN INSERT VALUES (n + 10, 2, 'x');
MERGE INTO notes USING (VALUES (3)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET body = '8';
MERGE INTO notes USING (VALUES (4)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET body = '88';
MERGE INTO notes USING (VALUES (4)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET tenant = 2;
MERGE INTO notes USING (VALUES (4)) v (n) ON id = n WHEN MATCHED THEN DELETE;
MERGE INTO notes USING (VALUES (100)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n);
MERGE INTO notes USING (VALUES (2), (3)) v (n) ON id = n WHEN MATCHED THEN DELETE;
RESET ROLE;
SELECT * FROM notes ORDER BY id;
DROP TABLE notes, tenants, accounts, changes, entries, calls CASCADE;
DROP FUNCTION record_call, record_rows;
DROP ROLE merge_tenant;

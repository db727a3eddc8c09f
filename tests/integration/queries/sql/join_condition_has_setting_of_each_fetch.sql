CREATE TABLE documents (id int PRIMARY KEY, owner text, created_at timestamptz);
CREATE TABLE shares (id int PRIMARY KEY, is_public bool, day date);
SELECT create_distributed_table('documents', 'id'), create_distributed_table('shares', 'id');
INSERT INTO documents SELECT id, 'ann', '2020-01-01 23:00+00' FROM generate_series(1, 4) id;
INSERT INTO shares SELECT id, false, '2020-01-01' FROM generate_series(1, 4) id;
BEGIN;
SET LOCAL app.reader = 'ann';
SET LOCAL timezone = 'UTC';
DECLARE in_where CURSOR FOR SELECT 'where' FROM documents LEFT JOIN shares USING (id)
  WHERE owner = current_setting('app.reader') OR is_public;
DECLARE in_join CURSOR FOR SELECT 'on', s.day FROM documents d
  JOIN shares s ON s.id = d.id + 0 AND (owner = current_setting('app.reader') OR is_public);
DECLARE by_date CURSOR FOR SELECT 'date' FROM documents JOIN shares USING (id) WHERE created_at::date <= day;
DECLARE unchanged CURSOR FOR SELECT 'unchanged', d.owner FROM documents d JOIN shares a USING (id)
  LEFT JOIN shares b ON b.id = d.id + 2 WHERE current_user <> '' AND (d.owner <> current_user AND b.id IS NULL OR a.is_public);
FETCH 2 in_where;
FETCH 2 in_join;
FETCH 2 by_date;
SET LOCAL app.reader = 'bob';
SET LOCAL timezone = 'Asia/Tokyo';
FETCH ALL in_where;
FETCH ALL in_join;
FETCH ALL by_date;
FETCH ALL unchanged;
ROLLBACK;

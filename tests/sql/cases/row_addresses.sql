-- ctid in batched writes and deduplication, with a primary key of no, one and two columns.
CREATE TABLE keyless_rows (id int, grade int);
CREATE TABLE keyed_rows (id int PRIMARY KEY, grade int);
CREATE TABLE paired_rows (id int, grade int, PRIMARY KEY (grade, id));
SELECT create_distributed_table('keyless_rows', 'id') \g /dev/null
SELECT create_distributed_table('keyed_rows', 'grade') \g /dev/null
SELECT create_distributed_table('paired_rows', 'id') \g /dev/null
SELECT format(statement, name) FROM unnest(ARRAY['keyless_rows', 'keyed_rows', 'paired_rows']) WITH ORDINALITY tables(name, table_number), unnest(ARRAY[
  'INSERT INTO %s SELECT id, id %% 10 FROM generate_series(1, 100) id',
  'SELECT count(DISTINCT ctid), count(DISTINCT ctid::text::tid), pg_typeof(min(ctid)) FROM %s',
  'DELETE FROM %1$s WHERE ctid IN (SELECT ctid FROM %1$s ORDER BY id LIMIT 5)',
  'DELETE FROM %1$s WHERE ctid = ANY (ARRAY(SELECT ctid FROM %1$s ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED))',
  'WITH batch AS (SELECT ctid FROM %1$s ORDER BY id LIMIT 5) UPDATE %1$s t SET id = -id FROM batch WHERE batch.ctid = t.ctid',
  'UPDATE %1$s SET grade = 20 WHERE ctid = (SELECT ctid FROM %1$s WHERE id = 50) RETURNING id',
  'SELECT id FROM %1$s t WHERE EXISTS (SELECT FROM %1$s WHERE ctid = t.ctid AND grade = 20)',
  'SELECT count(*), count(b.ctid) FROM %1$s a LEFT JOIN %1$s b ON a.id = -b.id',
  'SELECT ctid FROM %1$s a, %1$s b',
  'SELECT id FROM %1$s WHERE ctid = (SELECT ctid FROM %1$s WHERE id = 60) FOR UPDATE',
  'SELECT id FROM %1$s WHERE id = 61 OR ctid = (SELECT ctid FROM %1$s WHERE id = 60) ORDER BY id LIMIT 3',
  'SELECT id, (SELECT count(*) FROM %1$s b WHERE b.ctid = a.ctid), (SELECT grade FROM %1$s b WHERE b.ctid = a.ctid LIMIT 1) FROM %1$s a WHERE id > 98 ORDER BY id',
  'UPDATE %s SET grade = grade + (ctid IS NULL)::int WHERE id > 95',
  'SELECT count(*), sum(id) FROM %s',
  'DELETE FROM %1$s a USING %1$s b WHERE a.ctid < b.ctid AND a.grade = b.grade AND a.grade < 3',
  'DELETE FROM %1$s WHERE grade < 6 AND ctid NOT IN (SELECT min(ctid) FROM %1$s GROUP BY grade)',
  'DELETE FROM %1$s WHERE ctid IN (SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY grade ORDER BY ctid) AS number FROM %1$s) ranked WHERE number > 1)',
  'SELECT count(*), count(DISTINCT grade) FROM %s'
]) WITH ORDINALITY statements(statement, statement_number) ORDER BY table_number, statement_number \gexec
DO $$DECLARE address tid; BEGIN
  FOR address IN SELECT ctid FROM keyless_rows WHERE grade < 5 LOOP
    DELETE FROM keyless_rows WHERE ctid = address;
  END LOOP;
  INSERT INTO keyed_rows VALUES (1000, 1) RETURNING ctid INTO address;
  UPDATE keyed_rows SET grade = 30 WHERE ctid = address;
END$$;
SELECT (SELECT count(*) FROM keyless_rows), (SELECT id FROM keyed_rows WHERE grade = 30);
-- An update makes a saved ctid stale, and a new column does not.
SELECT ctid AS address FROM keyed_rows WHERE id = 1000 \gset
ALTER TABLE keyed_rows ADD note text;
\set ECHO none
UPDATE keyed_rows SET note = 'first' WHERE ctid = :'address';
UPDATE keyed_rows SET note = 'second' WHERE ctid = :'address';
\set ECHO queries
DROP TABLE keyless_rows, keyed_rows, paired_rows;

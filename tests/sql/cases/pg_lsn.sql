CREATE TABLE positions (lsn pg_lsn PRIMARY KEY, others pg_lsn[]);
SELECT create_distributed_table('positions', 'lsn') \g /dev/null
INSERT INTO positions VALUES ('0/0', '{1/A}'), ('16/b374d848', NULL), ('FFFFFFFF/FFFFFFFF', '{}');
SELECT *, lsn > '1/0', lsn - '1/0', pg_wal_lsn_diff('1/0', lsn) FROM positions ORDER BY lsn;
SELECT min(lsn), max(lsn), count(DISTINCT lsn) FROM positions;
SELECT lsn::text FROM positions WHERE lsn = '16/B374D848';
SELECT '1/0'::pg_lsn + 16, 1.5 + '1/0'::pg_lsn, '1/0'::pg_lsn - 1::numeric;
SELECT 'FFFFFFFF/FFFFFFFE'::pg_lsn + 1;
SELECT 'FFFFFFFF/FFFFFFFF'::pg_lsn + 1;
SELECT '0/0'::pg_lsn - 1::numeric;
SELECT '0/0'::pg_lsn + 'NaN'::numeric;
SELECT '1'::pg_lsn;
SELECT '/1'::pg_lsn;
SELECT ' 1/1'::pg_lsn;
SELECT '-1/1'::pg_lsn;
SELECT '123456789/1'::pg_lsn;
SELECT pg_current_wal_lsn() > '0/0', pg_last_wal_replay_lsn();
DROP TABLE positions;

-- The type of the LSNs in pg_replication_slots.
CREATE TABLE positions (lsn pg_lsn PRIMARY KEY, history pg_lsn[]);
INSERT INTO positions VALUES ('0/0', '{1/A,NULL}'), ('1/F000000', NULL), ('1/10000000', NULL), ('0a/0000000b', '{}'),
    ('FFFFFFFF/FFFFFFFF', NULL), ('80000000/0', NULL);
SELECT * FROM positions ORDER BY lsn;
SELECT min(lsn), max(lsn), count(DISTINCT lsn), pg_typeof(min(lsn)) FROM positions;
SELECT lsn FROM positions WHERE lsn >= '1/F000000' AND lsn < 'A/B' ORDER BY lsn DESC;
SELECT lsn FROM positions WHERE lsn IN ('A/B', '2/0') OR lsn = ANY ('{0/0}') ORDER BY 1;
SELECT 'lsn ' || lsn, lsn || '!', lsn::text, lsn::varchar(2), to_jsonb(lsn), concat(lsn), quote_literal(lsn), ROW(lsn)
FROM positions WHERE lsn = '1/F000000';
SELECT 'A/B'::text::pg_lsn, greatest('F/0'::pg_lsn, '10/0'), coalesce(NULL::pg_lsn, '0/1');
SELECT '1'::pg_lsn;
SELECT '/1'::pg_lsn;
SELECT '1/'::pg_lsn;
SELECT '1/2/3'::pg_lsn;
SELECT ' 1/2'::pg_lsn;
SELECT '-1/2'::pg_lsn;
SELECT '123456789/0'::pg_lsn;
SELECT '0x1/0'::pg_lsn;
SELECT typname, typlen, typcategory, typarray FROM pg_type WHERE oid = 3220;
SELECT attname, atttypid::regtype FROM pg_attribute
WHERE attrelid = 'pg_replication_slots'::regclass AND attname LIKE '%lsn' ORDER BY 1;
DROP TABLE positions;

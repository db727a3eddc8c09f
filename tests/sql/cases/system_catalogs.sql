-- pg_catalog and information_schema. No query shows an OID of a user's object or a role's name.
CREATE TABLE catalog_items (
    id serial PRIMARY KEY,
    code varchar(12) NOT NULL DEFAULT 'none' CHECK (code IN ('none', 'a''b')),
    "Price" numeric(10, 2) DEFAULT 0 CHECK ("Price" > 0 AND ("Price" < 100 OR code IS NULL)),
    serial_number bigint GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2),
    ratio real DEFAULT -0.5 CHECK (ratio * (2 + id) - 1 <= id / 3 / 4.0),
    flag char(3) DEFAULT 'x' CHECK (NOT flag LIKE 'z%'),
    tags text[] DEFAULT ARRAY['a', 'b'] CHECK (cardinality(tags) NOT BETWEEN 5 AND 9),
    day date DEFAULT '2024-02-29' CHECK (day IS DISTINCT FROM '2000-01-01'),
    created_at timestamptz(3) DEFAULT CURRENT_TIMESTAMP,
    "order" smallint DEFAULT '7' CHECK (coalesce("order", 0)::text <> lower(code)),
    large bigint DEFAULT 5000000000,
    delay interval DEFAULT '90 minutes'
);
SELECT create_distributed_table('catalog_items', 'id') \g /dev/null

SELECT relname, relkind, relnatts, relchecks, relhasindex, relnamespace::regnamespace, tableoid::regclass
FROM pg_class WHERE relname LIKE 'catalog\_items%' ORDER BY relname;
SELECT attname, attnum, atttypid, format_type(atttypid, atttypmod), attlen, attnotnull, atthasdef, attidentity,
    attbyval, attalign, attstorage, attcollation, attndims
FROM pg_attribute WHERE attrelid = 'catalog_items'::regclass AND attnum > 0 ORDER BY attnum;
SELECT adnum, pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true)
FROM pg_attrdef WHERE adrelid = 'public.catalog_items'::regclass ORDER BY adnum;
SELECT conname, contype, conkey, conindid::regclass, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true)
FROM pg_constraint WHERE conrelid::regclass::text = 'catalog_items' ORDER BY conname;
SELECT indexrelid::regclass, indkey, indkey[0], indoption, indisprimary, pg_get_indexdef(indexrelid),
    pg_get_indexdef(indexrelid, 1, true)
FROM pg_index WHERE indrelid = to_regclass('catalog_items');
SELECT objid::regclass, refobjsubid, deptype FROM pg_depend
WHERE refobjid = 'catalog_items'::regclass AND classid = 'pg_class'::regclass AND deptype IN ('a', 'i')
    AND objid::regclass::text LIKE '%seq' ORDER BY 2;
SELECT seqtypid::regtype, seqstart, seqincrement, seqmax FROM pg_sequence
WHERE seqrelid = pg_get_serial_sequence('catalog_items', 'serial_number')::regclass;
SELECT nextval(oid) FROM pg_class WHERE relname = 'catalog_items_id_seq';
SELECT schemaname, hasindexes FROM pg_tables WHERE tablename = 'catalog_items';
SELECT * FROM pg_indexes WHERE tablename = 'catalog_items';

SELECT column_name, ordinal_position, column_default, is_nullable, data_type, character_maximum_length,
    character_octet_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision,
    udt_schema, udt_name, is_identity, identity_generation, identity_start, identity_cycle, is_generated
FROM information_schema.columns WHERE table_name = 'catalog_items' ORDER BY 2;
SELECT table_schema, table_type, is_insertable_into FROM information_schema.tables WHERE table_name = 'catalog_items';
SELECT constraint_type, count(*) FROM information_schema.table_constraints
WHERE table_name = 'catalog_items' GROUP BY 1 ORDER BY 1;
SELECT check_clause FROM information_schema.table_constraints JOIN information_schema.check_constraints
    USING (constraint_schema, constraint_name) WHERE table_name = 'catalog_items' ORDER BY 1;
SELECT constraint_name, column_name FROM information_schema.constraint_column_usage
WHERE table_name = 'catalog_items' ORDER BY 1, 2;
SELECT sequence_name, data_type, numeric_precision, maximum_value FROM information_schema.sequences
WHERE sequence_name LIKE 'catalog\_items%';

-- Built-in objects.
SELECT oid, typname, typlen, typbyval, typtype, typcategory, typelem, typarray, typinput, typreceive, typalign,
    typstorage, typcollation
FROM pg_type WHERE oid IN (16, 17, 18, 19, 20, 21, 22, 23, 25, 26, 701, 1009, 1016, 1042, 1043, 1082, 1184, 1186, 1700, 2205, 2950)
ORDER BY oid;
SELECT * FROM pg_am WHERE false;
SELECT 'pg_class'::regclass::oid, 1259::regclass, 0::regclass, 99999999::regclass, '1247'::regclass,
    'information_schema.tables'::regclass, '{pg_type,pg_class}'::regclass[];
SELECT 'int'::regtype, 'varchar(3)[]'::regtype, 'timestamp with time zone'::regtype::oid, 'bpchar'::regtype,
    'lower(text)'::regprocedure, 'pg_catalog.array_in'::regproc, 'pg_catalog'::regnamespace::oid;
SELECT format_type(1042, -1), format_type(1042, NULL), format_type(1015, 14), format_type(0, NULL),
    format_type(99999999, -1), format_type(NULL, 1);
SELECT to_regclass('missing'), to_regclass('missing.t'), to_regtype('missing'), to_regnamespace('missing');
SELECT 'missing'::regclass;
SELECT 'missing.t'::regclass;
SELECT 'missing'::regtype;
SELECT 'int; SELECT 1'::regtype;
SELECT 'abs'::regproc;
SELECT 'missing'::regnamespace;
PREPARE find_relation(regclass) AS SELECT $1, relkind FROM pg_class WHERE oid = $1;
EXECUTE find_relation('catalog_items');
SELECT pg_get_indexdef(1), pg_get_constraintdef(1), pg_get_viewdef(1), pg_table_is_visible(1), obj_description(1, 'pg_class');
SELECT has_table_privilege('catalog_items', 'select, UPDATE with grant option'), has_table_privilege(1, 'select'),
    has_schema_privilege(current_user, 'public', 'usage'), has_column_privilege('catalog_items', 'id', 'insert');
SELECT has_table_privilege('catalog_items', 'fly');
SELECT has_table_privilege('missing', 'select');
SELECT has_table_privilege('nobody', 'catalog_items', 'select');
SELECT pg_size_pretty(n) FROM unnest('{0,10239,10240,-10752,10485247,10485248,5000000000000,9223372036854775807}'::int8[]) n;
SELECT count(*), count(*) FILTER (WHERE catcode = 'R') FROM pg_get_keywords();
SET statement_timeout = '2min';
SELECT name, setting, unit, vartype FROM pg_settings WHERE name IN ('statement_timeout', 'max_index_keys', 'row_security') ORDER BY 1;
RESET statement_timeout;

-- Names follow the search path, and a transaction sees its own changes.
SET search_path = '';
SELECT 'public.catalog_items'::regclass, current_schemas(true), current_schemas(false),
    pg_table_is_visible('public.catalog_items'::regclass);
SELECT column_default FROM information_schema.columns WHERE table_name = 'catalog_items' AND column_name = 'id';
RESET search_path;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT count(*) FROM pg_class WHERE relname = 'catalog_new';
SAVEPOINT before_creation;
CREATE TABLE catalog_new (a int);
SELECT count(*) FROM pg_class WHERE relname = 'catalog_new';
ROLLBACK TO before_creation;
SELECT count(*) FROM pg_class WHERE relname = 'catalog_new';
COMMIT;
DROP TABLE catalog_items;
SELECT count(*) FROM pg_class WHERE relname LIKE 'catalog\_items%';
BEGIN;
SET LOCAL TIME ZONE INTERVAL '-02:30' HOUR TO MINUTE;
SELECT timestamptz '2024-01-01 00:00Z', setting FROM pg_settings WHERE name = 'TimeZone';
COMMIT;
SELECT typname[0], typname[4], typname[5] = '', typname[64] FROM pg_type WHERE oid = 1007;
CREATE VIEW catalog_view (first, second) AS SELECT 1 AS a, 'x' UNION (SELECT 2, 'y') ORDER BY a;
SELECT 'CREATE VIEW catalog_view_copy AS ' || pg_get_viewdef('catalog_view') AS definition \gset
\set ECHO none
:definition
\set ECHO queries
SELECT * FROM catalog_view_copy;
DROP VIEW catalog_view, catalog_view_copy;
CREATE TABLE catalog_base (a int, b int GENERATED ALWAYS AS (a * 2) STORED);
CREATE VIEW catalog_updatable AS SELECT a, a + 1 AS c FROM catalog_base;
CREATE VIEW catalog_read_only AS SELECT DISTINCT a FROM catalog_base;
SELECT table_name, column_name, is_insertable_into, is_updatable, generation_expression
FROM information_schema.tables JOIN information_schema.columns USING (table_name)
WHERE table_name LIKE 'catalog\_%' ORDER BY 1, 2;
DROP VIEW catalog_updatable, catalog_read_only;
DROP TABLE catalog_base;
SET work_mem = '1MB';
SET synchronous_commit = local;
SELECT name, setting, unit FROM pg_settings WHERE name IN ('work_mem', 'synchronous_commit') ORDER BY 1;
CREATE SEQUENCE catalog_sequence AS smallint;
SELECT data_type, max_value, last_value FROM pg_sequences WHERE sequencename = 'catalog_sequence';
SELECT setval('catalog_sequence', 7);
SELECT last_value FROM pg_sequences WHERE sequencename = 'catalog_sequence';
DROP SEQUENCE catalog_sequence;

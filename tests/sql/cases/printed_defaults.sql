-- The text of defaults that schema comparison tools read.
CREATE TABLE printed (id int PRIMARY KEY, a varchar(64) DEFAULT NULL, b text DEFAULT NULL, c numeric(10, 2) DEFAULT NULL,
    d char(3) DEFAULT NULL, e timestamp(3) DEFAULT NULL, f interval(2) DEFAULT NULL, g varchar(5)[] DEFAULT NULL, h bit(2) DEFAULT NULL,
    i timestamp DEFAULT (now() AT TIME ZONE 'utc'), j timestamp DEFAULT timezone('utc', now()), k timestamptz,
    l date DEFAULT ((now() + interval '1 day') AT TIME ZONE (interval '1 hour' * 2)),
    CONSTRAINT recent CHECK (k AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo' > '2020-01-01'));
SELECT create_distributed_table('printed', 'id') \g /dev/null
CREATE INDEX ON printed ((k AT TIME ZONE 'UTC'));
INSERT INTO printed (id) VALUES (1);
ALTER TABLE printed ADD m varchar(3) DEFAULT NULL, ALTER a TYPE varchar(70), ALTER b TYPE varchar(9), ALTER b SET DEFAULT NULL;
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'printed' ORDER BY ordinal_position;
SELECT pg_get_expr(adbin, adrelid, true) FROM pg_attrdef WHERE adrelid = 'printed'::regclass AND adnum IN (10, 13) ORDER BY adnum;
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conname = 'recent';
SELECT indexdef FROM pg_indexes WHERE indexname = 'printed_timezone_idx';
SELECT attname FROM pg_attribute WHERE attrelid = 'printed_timezone_idx'::regclass;
SELECT a, b, c, d, e, f, g, h, m FROM printed;
DROP TABLE printed;

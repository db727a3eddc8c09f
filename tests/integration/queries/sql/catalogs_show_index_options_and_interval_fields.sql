CREATE TABLE items (id int, code int UNIQUE WITH (fillfactor = 60, deduplicate_items = off) DEFERRABLE);
CREATE INDEX ON items (id) WITH (deduplicate_items, fillfactor = 70) WHERE id > 0;
CREATE INDEX ON items USING hash (id) WITH (fillfactor = 20);
CREATE TABLE items_copy (LIKE items INCLUDING ALL);
ALTER TABLE items ALTER id TYPE bigint;
REINDEX INDEX CONCURRENTLY items_id_idx;
SELECT reloptions, pg_get_indexdef(oid) FROM pg_class WHERE relname LIKE 'items%' AND relkind = 'i' ORDER BY relname;
CREATE TABLE durations (a interval YEAR TO MONTH, b interval DAY TO SECOND(2), c interval(3), d interval);
SELECT interval_type FROM information_schema.columns WHERE table_name = 'durations' ORDER BY column_name;

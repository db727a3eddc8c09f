CREATE TYPE citext AS ENUM ('a', 'b');
CREATE TABLE notes (id int, kind citext DEFAULT 'a'::citext CHECK (kind <> 'b'::citext));
CREATE INDEX ON notes (id) WHERE kind = 'a'::citext;
CREATE VIEW kinds AS SELECT 'a'::citext kind;
-- Later releases have no such operator.
CREATE VIEW comparison AS SELECT '1'::xid < '2'::xid is_older;

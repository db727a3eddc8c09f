CREATE TABLE tags (id int PRIMARY KEY, label text COLLATE "C");
INSERT INTO tags VALUES (1, 'École');
CREATE FUNCTION fold_case(value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower(value);
CREATE FUNCTION fold_atomically(value text) RETURNS text LANGUAGE sql BEGIN ATOMIC SELECT 1; SELECT lower(value); END;
SELECT fold_case('École'); -- Control.
SELECT fold_case(label), fold_atomically(label) FROM tags;
CREATE UNIQUE INDEX ON tags (fold_case(label));
INSERT INTO tags VALUES (2, 'école');
SELECT count(*) FROM tags;

-- Checks that with the collations "C" and "POSIX" only ASCII characters are letters.
SET client_min_messages = warning;
CREATE TABLE words (id int PRIMARY KEY, word text COLLATE "C", code varchar(9) COLLATE "POSIX", tags text[] COLLATE "C");
SELECT create_distributed_table('words', 'id') \g /dev/null
INSERT INTO words VALUES (1, 'Écolé a', 'éa', '{é}'), (2, 'école A', 'ÉA', '{É}'), (3, 'zoo', 'Z', '{z}');
CREATE UNIQUE INDEX ON words (lower(code));
SELECT upper(word), lower(word), initcap(word), upper(code || 'é'), upper(tags[1]), upper(code::char(3)) FROM words ORDER BY word;
SELECT id, word ILIKE 'é%', word NOT ILIKE '%A', word ILIKE ANY ('{É%}'), 'é' ILIKE tags[1] FROM words ORDER BY id;
SELECT id, word ~ '^\w', word ~* 'COL', regexp_replace(word, '[[:alpha:]]', '-', 'g'), substring(word FROM '\w+'), word SIMILAR TO '[[:alpha:]]%' FROM words ORDER BY id;
SELECT upper(max(word)), upper(string_agg(code, 'é' ORDER BY id)), upper((SELECT word FROM words WHERE id = 1)) FROM words WHERE id < 3;
SELECT upper(lag(word) OVER (ORDER BY id)), upper(coalesce(NULL, word)), upper(CASE WHEN id > 0 THEN word END) FROM words ORDER BY id;
SELECT upper(tag), (SELECT upper(word)) FROM words, unnest(tags) tag ORDER BY id;
WITH united AS (SELECT 'é' AS word UNION SELECT word FROM words) SELECT upper(word) FROM united ORDER BY word;
SELECT upper(word), count(*) FROM (SELECT word FROM words GROUP BY word) grouped GROUP BY 1 ORDER BY 1;
SELECT upper('é' COLLATE "C"), upper(literal), 'é' COLLATE "POSIX" ILIKE 'É' FROM (SELECT 'é' COLLATE "C" AS literal) source;
SELECT 1 COLLATE "C";
CREATE TABLE numbers (id int COLLATE "C");
CREATE VIEW word_view AS SELECT word, 'é' COLLATE "C" AS literal FROM words;
SELECT upper(word), upper(literal) FROM word_view ORDER BY word;
CREATE TABLE word_copies AS SELECT id, word || '' AS word FROM words;
CREATE TABLE word_likes (LIKE words, plain text, fixed text CHECK (upper(fixed COLLATE "C") = fixed));
INSERT INTO word_likes (id, word, plain, fixed) VALUES (1, 'é', 'é', 'é');
ALTER TABLE word_likes ALTER plain TYPE text COLLATE "C";
SELECT upper(word) FROM word_copies ORDER BY id;
SELECT upper(word), upper(plain) FROM word_likes;
SELECT column_name, collation_name FROM information_schema.columns WHERE table_name = 'word_likes' ORDER BY 1;
SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'words'::regclass AND attnum > 0 ORDER BY 1;
DROP TABLE words, word_copies, word_likes CASCADE;

-- The collations of ICU and of the C library, in each construct that orders text.
SET client_min_messages = warning;
CREATE DOMAIN swedish_text AS text COLLATE "sv-x-icu";
CREATE TABLE people (id int PRIMARY KEY, plain text, german varchar(20) COLLATE "de-DE-x-icu" UNIQUE, swedish swedish_text,
  english text COLLATE "en_US" CHECK (english < 'zz'), padded char(9) COLLATE "und-x-icu", aliases text[] COLLATE "de-x-icu");
SELECT create_distributed_table('people', 'id') \g /dev/null
INSERT INTO people SELECT id, word, word, word, word, word, ARRAY[left(word, 1), word]
FROM unnest(ARRAY['Zebra', 'äpfel', 'Apfel', 'apfel', 'a b', 'ab', '_c', 'Öl', 'oben', 'straße', '10', '9', '', NULL]) WITH ORDINALITY u (word, id);
INSERT INTO people (id, english) VALUES (20, 'ZZZ');
CREATE INDEX ON people (swedish);
CREATE INDEX ON people (plain COLLATE "sv-x-icu" DESC);
CREATE INDEX ON people (upper(german));
\d people
SELECT id FROM people ORDER BY german LIMIT 8;
SELECT swedish FROM people ORDER BY 1 DESC NULLS LAST;
SELECT english FROM people ORDER BY english;
SELECT padded FROM people ORDER BY padded;
SELECT id FROM people ORDER BY aliases;
SELECT plain FROM people ORDER BY plain COLLATE "sv-x-icu" DESC LIMIT 4;
SELECT german FROM people ORDER BY german COLLATE "C";
SELECT id FROM people WHERE german BETWEEN 'a' AND 'P' ORDER BY id;
SELECT id FROM people WHERE swedish > 'z' OR padded <= 'ab  ' ORDER BY id;
SELECT id FROM people WHERE (german, id) > ('Apfel', 3) AND aliases < '{S}' ORDER BY id;
SELECT id FROM people WHERE (german, id * sign(random() + 1)) > ('Apfel', 3) ORDER BY id;
SELECT id FROM people WHERE german < ALL (ARRAY['B', 'Äz']) AND english > ANY (SELECT plain FROM people WHERE id IN (4, 8)) ORDER BY id;
SELECT id FROM people WHERE german = 'apfel' OR german LIKE 'Ö%' OR german ILIKE 'STRA%' OR german NOT ILIKE ALL ('{Z%,%E%,%B,1%}') ORDER BY id;
SELECT min(german), max(german), max(swedish), max(english), min(swedish) FILTER (WHERE id > 1 AND id < 5) FROM people;
SELECT max(swedish) > 'zz', max(swedish) COLLATE "C" > 'Ö' FROM people;
SELECT id, greatest(german, 'B'), least(swedish, 'z', NULL) FROM people ORDER BY id;
SELECT string_agg(german, ',' ORDER BY german DESC), array_agg(DISTINCT left(swedish, 1)), percentile_disc(0.5) WITHIN GROUP (ORDER BY german),
  json_agg(id ORDER BY english), string_agg(DISTINCT lower(german), ',' ORDER BY lower(german) DESC) FROM people;
SELECT id, rank() OVER (ORDER BY german), max(german) OVER (ORDER BY id) FROM people ORDER BY id;
SELECT DISTINCT left(german, 1) FROM people ORDER BY 1;
SELECT DISTINCT ON (left(swedish, 1)) id FROM people ORDER BY left(swedish, 1) DESC, swedish;
SELECT left(german, 1), count(*) FROM people GROUP BY ROLLUP (1) ORDER BY 1, 2;
SELECT german FROM people UNION SELECT 'Baum' ORDER BY 1;
SELECT 'x', (SELECT german FROM people other WHERE other.id = people.id + 1) FROM people ORDER BY 2 LIMIT 5;
SELECT unnest(aliases) FROM people ORDER BY 1 FETCH FIRST 9 ROWS WITH TIES;
SELECT id FROM people ORDER BY german LIMIT 5 FOR UPDATE;
SELECT a.id, b.id FROM people a JOIN people b ON a.german < b.plain AND a.id = b.id + 1 ORDER BY 1;
SELECT upper(german), initcap(german), lower('I' COLLATE "tr-x-icu"), upper(english) FROM people WHERE id IN (2, 10) ORDER BY id;

-- Routines, views and copies keep the collation.
CREATE FUNCTION precedes_b(word text) RETURNS bool LANGUAGE sql AS $$ SELECT word < 'B' $$;
CREATE FUNCTION follows_b(word text) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE copy text := word; BEGIN RETURN copy > 'B'; END $$;
SELECT precedes_b(plain), precedes_b(german), precedes_b(swedish), follows_b(plain), follows_b(german), follows_b(swedish) FROM people WHERE id = 2;
DO $$ DECLARE person people; BEGIN SELECT * INTO person FROM people WHERE id = 2; ASSERT person.german < 'B' AND person.swedish > 'B'; END $$;
CREATE VIEW sorted_people AS SELECT plain COLLATE "de-x-icu" AS word FROM people;
SELECT word FROM sorted_people ORDER BY word LIMIT 8;
CREATE TABLE copied_people AS SELECT id, german FROM people;
CREATE TABLE similar_people (LIKE people);
ALTER TABLE copied_people ALTER german TYPE text COLLATE "sv-x-icu";
SELECT max(german) FROM copied_people;
SELECT table_name, collation_name FROM information_schema.columns WHERE column_name = 'german' ORDER BY 1;
SELECT attrelid::regclass, attcollation FROM pg_attribute
WHERE attname IN ('check_clause', 'prosrc', 'indexdef') ORDER BY attname;

-- The derivation of an expression's collation.
SELECT id FROM people ORDER BY concat(german, 1), id;
SELECT id FROM people ORDER BY format('%s', swedish), id;
SELECT id FROM people ORDER BY german::swedish_text, id;
SELECT id FROM (SELECT id, plain COLLATE "de-x-icu" FROM people) AS words WHERE plain > 'z' COLLATE "sv-x-icu" ORDER BY id;
SELECT id FROM people WHERE (SELECT plain COLLATE "de-x-icu") < 'a' COLLATE "default" ORDER BY id;
SELECT id FROM people WHERE plain COLLATE "de-x-icu" > ANY (SELECT 'p' COLLATE "C") ORDER BY id;
SELECT id, width_bucket(swedish::text, ARRAY['a', 'B', 'z', 'Ö']) FROM people ORDER BY id;
CREATE TYPE word_pair AS (plain text, swedish text COLLATE "sv-x-icu");
SELECT id FROM people ORDER BY (ROW(german, german)::word_pair).plain, id;
SELECT id FROM people ORDER BY (ROW(german, german)::word_pair).swedish, id;
DROP TYPE word_pair;
-- The constraints of a domain use the collation of its base type.
CREATE DOMAIN early_word AS text COLLATE "de-x-icu" CHECK (VALUE < 'c');
SELECT 'Z'::early_word;
SELECT 'ä'::early_word;
DROP DOMAIN early_word;
ALTER DOMAIN swedish_text ADD CHECK (VALUE NOT BETWEEN 'Y' AND 'Zz');
ALTER DOMAIN swedish_text ADD CHECK (VALUE NOT BETWEEN 'y' AND 'zz');

SELECT german < swedish FROM people;
SELECT count(*) FROM people WHERE german = swedish COLLATE "C";
SELECT 'a' COLLATE "de-x-icu" < 'b' COLLATE "sv-x-icu";
SELECT 'a' COLLATE "qq-x-icu";
SELECT 1 COLLATE "de-x-icu";
DROP TABLE people, copied_people, similar_people CASCADE;
DROP FUNCTION precedes_b, follows_b;
DROP DOMAIN swedish_text;

-- Text search in tables, views and settings. test_random_text_search.py covers the functions.
SET client_min_messages = warning;
SET default_text_search_config = 'pg_catalog.english';
DROP TABLE IF EXISTS articles, notes CASCADE;
CREATE TABLE articles (
  id int PRIMARY KEY, language regconfig NOT NULL DEFAULT 'english', title text, body text, alert tsquery,
  terms tsvector GENERATED ALWAYS AS (setweight(to_tsvector(language, title), 'A') || to_tsvector('english', coalesce(body, ''))) STORED);
SELECT create_distributed_table('articles', 'id') \g /dev/null
CREATE INDEX ON articles USING gin (terms);
CREATE INDEX ON articles USING gin (to_tsvector('pg_catalog.simple', title || ' ' || body));
INSERT INTO articles (id, language, title, body, alert) VALUES
  (1, 'english', 'The Fat Rats', 'Rats ate the well-known cheese at www.example.com/menu?day=1 for 3.50', 'rat & !cat'),
  (2, 'german', 'Die Katzen', 'Cats are chasing <b>fat</b> rats; mail cat@example.org', 'cat:*A <2> dog'),
  (3, 'simple', 'The End', NULL, '');
SELECT * FROM articles ORDER BY id;
SELECT id, ts_rank(terms, query), ts_rank_cd(terms, query, 32), ts_headline(body, query)
  FROM articles, websearch_to_tsquery('"fat rats" or cheese -dog') AS query WHERE terms @@ query ORDER BY 2 DESC;
SELECT id FROM articles WHERE terms @@ to_tsquery(language, 'Katzen | rat:A') ORDER BY id;
SELECT id FROM articles WHERE body @@ 'chased cat' OR title @@ 'end'::tsquery ORDER BY id;
SELECT id FROM articles WHERE 'rat'::tsvector @@ alert;
WITH search AS (SELECT to_tsquery('rat') AS query, 2 AS factor)
  SELECT id * factor, query FROM search JOIN articles ON terms @@ query ORDER BY 1;
SELECT a.id, query, b.id, other FROM articles a CROSS JOIN plainto_tsquery('rat') AS query
  LEFT JOIN articles b ON b.id = a.id + 1 AND b.terms @@ query LEFT JOIN to_tsquery('cheese') AS other ON a.terms @@ other ORDER BY 1;
SELECT query, (SELECT count(*) FROM articles WHERE terms @@ !! query) FROM to_tsquery('cat') AS query, articles;
CREATE TABLE notes (id int PRIMARY KEY, title varchar, body text, language regconfig DEFAULT 'simple', terms tsvector, words tsvector);
SELECT create_distributed_table('notes', 'id') \g /dev/null
CREATE TRIGGER set_terms BEFORE INSERT OR UPDATE ON notes FOR EACH ROW
  EXECUTE FUNCTION tsvector_update_trigger(terms, 'pg_catalog.english', title, body);
CREATE TRIGGER set_words BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION pg_catalog.tsvector_update_trigger_column(words, language, body);
INSERT INTO notes VALUES (1, 'Cats of', 'running rats'), (2, NULL, NULL) RETURNING *;
UPDATE notes SET terms = 'kept' WHERE id = 1 RETURNING terms;
UPDATE notes SET title = title WHERE id = 1 RETURNING terms;
INSERT INTO notes VALUES (2, 'Dogs') ON CONFLICT (id) DO UPDATE SET body = excluded.title RETURNING terms;
INSERT INTO notes (id, language) VALUES (3, NULL);
SELECT pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'notes'::regclass ORDER BY tgname;
SELECT DISTINCT strip(terms) FROM articles ORDER BY 1;
SELECT id, lexeme, positions, weights FROM articles, unnest(terms) WHERE id = 3;
SELECT language, language::text, length(terms) FROM articles WHERE language <> 'simple'::regconfig ORDER BY id;
CREATE VIEW rat_articles AS SELECT id FROM articles WHERE terms @@ plainto_tsquery('english', 'rats') AND alert <> 'x';
SELECT * FROM rat_articles ORDER BY id;
SELECT pg_get_indexdef(indexrelid, 1, true) FROM pg_index WHERE indrelid = 'articles'::regclass ORDER BY 1;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'articles'::regclass ORDER BY adnum;
CREATE INDEX ON articles USING gin (to_tsvector(title));
SET default_text_search_config = simple;
SHOW default_text_search_config;
SELECT to_tsvector(title), get_current_ts_config() FROM articles ORDER BY id;
SET default_text_search_config = klingon;
SELECT to_tsvector('klingon', 'a');
SELECT to_tsvector('english', '{"b": "The Cats", "a": ["fat rats", 12, "of", true]}'::jsonb),
  to_tsvector('english', '{"b": "The Cats", "a": ["fat rats", 12]}'::json),
  jsonb_to_tsvector('english', '{"b": "Cats", "c": [1.50, null, true]}', '"all"'),
  json_to_tsvector('english', '{"b": "Cats", "c": [1.50e1, false]}', '["key", "Numeric"]');
SELECT jsonb_to_tsvector('{}'::jsonb, '["keys"]');
SELECT 'a & b'::tsquery || 'c', 'a'::tsquery && '', !! 'a | b'::tsquery, 'a'::tsquery <-> 'b <-> c',
  tsquery_phrase('a', 'b', 10), numnode('a & !b'), 'a & b'::tsquery @> 'b', 'a:*'::tsquery = 'a';
SELECT array_to_tsvector('{b,a,b}'), tsvector_to_array('b:1 a'), ts_delete('a b c'::tsvector, ARRAY['a', NULL]);
SELECT array_to_tsvector('{""}');
SELECT ts_lexize('english_stem', 'Stars'), ts_lexize('english_stem', 'a'), ts_lexize('simple', 'A');
SELECT length(to_tsvector(repeat('x', 2047) || ' ' || repeat('y', 2048) || ' a')), length(repeat('x', 2047)::tsvector);
SELECT to_tsvector(repeat('a b ', 300) || repeat('c ', 20000)) || 'c:1A d:2';
SELECT repeat('x', 2048)::tsvector;
SELECT 'a <20000> b'::tsquery;
SELECT ts_rank('{2,1,1,1}', 'a', 'a');
SELECT ts_headline('a', 'a'::tsquery, 'MinWords=50');
SELECT string_agg(cfgname, ' ' ORDER BY cfgname) FROM pg_ts_config;
SELECT dictname, dictinitoption FROM pg_ts_dict WHERE dictname ~ '^[es]' ORDER BY 1;

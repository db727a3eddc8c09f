-- Correlated subqueries and stored functions in ON CONFLICT DO UPDATE.
CREATE TABLE subscribers (
  id int PRIMARY KEY, email text UNIQUE, tags text[], score int CHECK (score < 1000),
  double_score int GENERATED ALWAYS AS (score * 2) STORED);
CREATE TABLE bonuses (id int PRIMARY KEY, points int);
SELECT create_distributed_table('subscribers', 'id') \g /dev/null
SELECT create_distributed_table('bonuses', 'id') \g /dev/null
INSERT INTO subscribers SELECT id, 'user' || id, ARRAY['old', 'shared'], id FROM generate_series(1, 300) id;
INSERT INTO bonuses SELECT id, id % 7 FROM generate_series(1, 400, 2) id;
CREATE FUNCTION get_bonus(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT points FROM bonuses WHERE id = $1); END';
INSERT INTO subscribers VALUES (1, 'a', ARRAY['shared', 'new'], 0), (500, 'b', NULL, 0) ON CONFLICT (id) DO UPDATE
  SET tags = ARRAY(SELECT DISTINCT unnest(subscribers.tags || excluded.tags) ORDER BY 1) RETURNING *, xmax = 0 AS is_new;
INSERT INTO subscribers SELECT id + 1000, 'user' || id, NULL, id FROM generate_series(1, 400) id ON CONFLICT (email) DO UPDATE
  SET score = subscribers.score + (SELECT points FROM bonuses WHERE id = excluded.score)
  WHERE EXISTS (SELECT FROM bonuses WHERE id = subscribers.id AND points > 0);
SELECT count(*), sum(score), sum(double_score) FROM subscribers;
INSERT INTO subscribers VALUES (3) ON CONFLICT (id) DO UPDATE SET id = 600 + get_bonus(excluded.id), email = 'moved' RETURNING *;
SELECT id FROM subscribers WHERE email IN ('moved', 'user3');
INSERT INTO subscribers VALUES (5) ON CONFLICT (id) DO UPDATE SET score = (SELECT excluded.id * 1000);
INSERT INTO subscribers VALUES (5) ON CONFLICT (id) DO UPDATE SET email = (SELECT 'user' || subscribers.id + 1);
INSERT INTO subscribers VALUES (5), (5) ON CONFLICT (id) DO UPDATE SET score = (SELECT excluded.id);
INSERT INTO subscribers VALUES (5) ON CONFLICT (id) DO UPDATE SET score = (SELECT points FROM bonuses WHERE id >= excluded.id);
WITH earlier AS (SELECT 7 AS id, 70 AS score), changed AS (
  INSERT INTO subscribers VALUES (7), (8) ON CONFLICT (id) DO UPDATE
    SET score = (SELECT score FROM earlier WHERE id = excluded.id), tags = ARRAY[(SELECT max(points) FROM bonuses)::text, current_setting('DateStyle')] RETURNING id, score, tags)
  SELECT * FROM changed ORDER BY id;
CREATE FUNCTION add_point() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.score = NEW.score + 1; RETURN NEW; END';
CREATE TRIGGER add_point BEFORE UPDATE ON subscribers FOR EACH ROW EXECUTE FUNCTION add_point();
PREPARE upsert AS INSERT INTO subscribers VALUES ($1) ON CONFLICT (id) DO UPDATE SET score = (SELECT subscribers.id + $2) RETURNING score, double_score;
EXECUTE upsert(9, 100);
DROP TABLE subscribers, bonuses;
DROP FUNCTION get_bonus, add_point;

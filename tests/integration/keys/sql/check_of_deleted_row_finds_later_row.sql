CREATE TABLE threads (thread_id int PRIMARY KEY);
CREATE TABLE posts (post_id int PRIMARY KEY, thread_id int REFERENCES threads, removes_id int);
SELECT create_distributed_table('posts', 'post_id') \gset
CREATE FUNCTION remove_post() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM posts WHERE post_id = NEW.removes_id; RETURN NULL; END';
CREATE TRIGGER remove_post AFTER INSERT ON posts FOR EACH ROW EXECUTE FUNCTION remove_post();
INSERT INTO posts VALUES (1, NULL, 2), (2, 9, 3), (3, 9, NULL);
INSERT INTO posts VALUES (4, NULL, 5), (5, 9, NULL), (6, 9, NULL);
INSERT INTO posts VALUES (7, 9, 7), (8, NULL, NULL);
SELECT post_id FROM posts;

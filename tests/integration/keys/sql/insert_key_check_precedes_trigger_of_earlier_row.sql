CREATE TABLE threads (thread_id int PRIMARY KEY);
CREATE TABLE posts (post_id int PRIMARY KEY, thread_id int REFERENCES threads);
SELECT create_distributed_table('threads', 'thread_id') \g /dev/null
SELECT create_distributed_table('posts', 'post_id') \g /dev/null
CREATE FUNCTION create_thread() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO threads VALUES (NEW.post_id);
    RETURN NULL;
END $$;
CREATE TRIGGER create_thread AFTER INSERT ON posts FOR EACH ROW EXECUTE FUNCTION create_thread();
-- Control: two statements.
INSERT INTO posts VALUES (1, NULL);
INSERT INTO posts VALUES (2, 1);
INSERT INTO posts VALUES (3, NULL), (4, 3);
SELECT * FROM posts ORDER BY post_id;

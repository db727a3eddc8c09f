CREATE EXTENSION citext;
CREATE TABLE users (email varchar);
CREATE UNIQUE INDEX ON users (email varchar_pattern_ops);
ALTER TABLE users ALTER email TYPE citext;
INSERT INTO users VALUES ('a'), ('A') RETURNING email;

-- Later releases compute the same key for 'Mr Lee' and 'Mrs Lee', so the rebuild fails.
CREATE TABLE buyers (id int PRIMARY KEY, name text);
CREATE UNIQUE INDEX ON buyers (regexp_replace(name, '(Mr|Mrs)(.*)', '\2'));
INSERT INTO buyers VALUES (1, 'Mr Lee'), (2, 'Mrs Lee'), (3, 'Mrs Smith');
CREATE TABLE sellers (
    name text,
    surname text PRIMARY KEY GENERATED ALWAYS AS (regexp_replace(name, '(Mr|Mrs)(.*)', '\2')) STORED);
INSERT INTO sellers VALUES ('Mr Lee'), ('Mrs Lee');
CREATE VIEW buyer_columns AS
    SELECT attname FROM pg_attribute WHERE attrelid = 'buyers'::regclass AND attnum > 0;

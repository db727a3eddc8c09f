CREATE TABLE buyers (id int PRIMARY KEY, name text);
CREATE INDEX ON buyers (substring(name FROM '(Mr|Mrs)(.*)'));
INSERT INTO buyers VALUES (1, 'Mrs Smith');

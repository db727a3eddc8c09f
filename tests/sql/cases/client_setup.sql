-- What pgbench -i and the reset of a pooled asyncpg connection send.
SET client_min_messages = warning;
DROP TABLE IF EXISTS tellers;
CREATE TABLE tellers (id int) WITH (fillfactor = 5);
CREATE TABLE tellers (id int, branch int, number serial) WITH (fillfactor = 100);
SELECT create_distributed_table('tellers', 'id') \g /dev/null
INSERT INTO tellers VALUES (1, 1), (2, 1), (2, 2), (3, NULL);
ALTER TABLE tellers ADD PRIMARY KEY (id);
ALTER TABLE tellers ADD PRIMARY KEY (id, branch);
ALTER TABLE tellers ADD PRIMARY KEY (id, missing);
ALTER TABLE IF EXISTS missing ADD PRIMARY KEY (id);
DELETE FROM tellers WHERE id = 3;
ALTER TABLE ONLY tellers ADD CONSTRAINT teller_key PRIMARY KEY (id, branch);
ALTER TABLE tellers ADD PRIMARY KEY (id);
INSERT INTO tellers VALUES (2, 2);
INSERT INTO tellers VALUES (4, NULL);
INSERT INTO tellers VALUES (2, 2), (4, 1) ON CONFLICT ON CONSTRAINT teller_key DO NOTHING;
SELECT * FROM tellers ORDER BY 1, 2;
DROP TABLE tellers;
SELECT pg_advisory_unlock_all() \; CLOSE ALL \; UNLISTEN * \; RESET ALL;

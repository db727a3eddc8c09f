CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int CONSTRAINT parent_key REFERENCES parents DEFERRABLE,
                       code int CONSTRAINT code_key UNIQUE DEFERRABLE);

SELECT 'recreated foreign key';
BEGIN;
SET CONSTRAINTS parent_key DEFERRED;
ALTER TABLE children DROP CONSTRAINT parent_key;
ALTER TABLE children ADD CONSTRAINT parent_key FOREIGN KEY (id) REFERENCES parents DEFERRABLE;
INSERT INTO children VALUES (1) RETURNING id;
ROLLBACK;

SELECT 'recreated unique key';
BEGIN;
SET CONSTRAINTS code_key DEFERRED;
ALTER TABLE children DROP CONSTRAINT code_key, ADD CONSTRAINT code_key UNIQUE (code) DEFERRABLE;
INSERT INTO children (code) VALUES (1), (1) RETURNING code;
ROLLBACK;

SELECT 'new table';
BEGIN;
SET CONSTRAINTS parent_key DEFERRED;
CREATE TABLE others (id int CONSTRAINT parent_key REFERENCES parents DEFERRABLE);
INSERT INTO others VALUES (1) RETURNING id;
ROLLBACK;

SELECT 'renamed and rewritten';
BEGIN;
SET CONSTRAINTS parent_key, code_key DEFERRED;
ALTER TABLE children RENAME CONSTRAINT parent_key TO new_parent_key;
ALTER TABLE children RENAME CONSTRAINT code_key TO new_code_key;
TRUNCATE children;
REINDEX TABLE children;
INSERT INTO parents VALUES (2);
INSERT INTO children VALUES (1, 1), (2, 1) RETURNING id;
DELETE FROM parents RETURNING id;
ROLLBACK;

SELECT 'created in the transaction';
BEGIN;
CREATE TABLE others (id int UNIQUE DEFERRABLE REFERENCES parents DEFERRABLE);
SET CONSTRAINTS others_id_key, others_id_fkey DEFERRED;
INSERT INTO parents VALUES (2);
INSERT INTO others VALUES (1), (1), (2) RETURNING id;
DELETE FROM parents RETURNING id;
ROLLBACK;

-- The role reads only the view's column that needs no function.
CREATE TABLE documents (id int PRIMARY KEY, owner_name text); INSERT INTO documents VALUES (1, 'a');
CREATE FUNCTION is_owner(owner_name text, user_name text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT owner_name = user_name';
REVOKE EXECUTE ON FUNCTION is_owner FROM PUBLIC;
CREATE VIEW marked_documents AS SELECT id, is_owner(owner_name, current_user) AS is_own FROM documents;
GRANT SELECT ON marked_documents TO PUBLIC;
BEGIN;
CREATE ROLE document_reader; SET LOCAL ROLE document_reader;
SELECT id FROM marked_documents;
ROLLBACK;

-- Policies with the same text, created before and after a rename, print their own columns.
CREATE TABLE documents (owner_name text, editor_name text);
CREATE POLICY earlier ON documents USING (owner_name = 'alice');
ALTER TABLE documents RENAME owner_name TO author_name;
ALTER TABLE documents RENAME editor_name TO owner_name;
CREATE POLICY later ON documents USING (owner_name = 'alice');
SELECT policyname, qual FROM pg_policies WHERE tablename = 'documents' ORDER BY 1;
SELECT polname, pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid = 'documents'::regclass ORDER BY 1;
DROP TABLE documents;

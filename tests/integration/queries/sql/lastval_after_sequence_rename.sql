SET client_min_messages = warning;
DROP SEQUENCE IF EXISTS old_ids, new_ids;
CREATE SEQUENCE old_ids;
SELECT nextval('old_ids');
ALTER SEQUENCE old_ids RENAME TO new_ids;
SELECT lastval();

-- SET DEFAULT evaluates the default as the owner of the referencing table.
SET client_min_messages = warning;
CREATE ROLE action_owner;
CREATE ROLE action_client;
CREATE TABLE action_users (name text PRIMARY KEY);
INSERT INTO action_users VALUES ('action_owner'), ('ana'), ('ben'), ('cy');
CREATE TABLE action_notes (id int, author text DEFAULT current_user
    REFERENCES action_users ON DELETE SET DEFAULT ON UPDATE SET DEFAULT);
SELECT create_distributed_table('action_notes', 'id') \g /dev/null
INSERT INTO action_notes VALUES (1, 'ana'), (2, 'ben'), (3, 'cy');
ALTER TABLE action_notes OWNER TO action_owner;
GRANT ALL ON action_users TO action_client;
SET ROLE action_client;
DELETE FROM action_users WHERE name = 'ana';
UPDATE action_users SET name = 'benjamin' WHERE name = 'ben';
RESET ROLE;
ALTER TABLE action_notes ALTER author SET DEFAULT set_config('role', 'action_owner', false);
DELETE FROM action_users WHERE name = 'cy';
SELECT current_user = session_user AS has_session_role;
SELECT * FROM action_notes ORDER BY id;
DROP TABLE action_notes, action_users;
DROP ROLE action_owner, action_client;

CREATE ROLE card_writer;
CREATE TABLE secret_cards (id int PRIMARY KEY, secret text, n int);
INSERT INTO secret_cards VALUES (1, 'hidden', 0);
GRANT INSERT, UPDATE, DELETE ON secret_cards TO card_writer;
SET ROLE card_writer;
CREATE TEMP VIEW filtered AS SELECT * FROM secret_cards WHERE secret::int = 0;
CREATE TEMP VIEW unfiltered AS TABLE filtered;
-- PostgreSQL 15 gives 22P02, with the value in the message.
UPDATE filtered SET n = 1;
DELETE FROM filtered;
UPDATE unfiltered SET n = 1;
WITH deletion AS (DELETE FROM unfiltered) SELECT 1;
INSERT INTO filtered VALUES (1, '0', 0) ON CONFLICT (id) DO UPDATE SET n = 1;
INSERT INTO filtered VALUES (2, '0', 0);
\echo control|:SQLSTATE
RESET ROLE;
DROP VIEW unfiltered, filtered;
DROP TABLE secret_cards;
DROP OWNED BY card_writer;
DROP ROLE card_writer;

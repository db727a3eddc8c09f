-- Checks that parameters in a conflict target select a partial index only with its constants.
CREATE TABLE arbiter_items (id serial, code int, state varchar(9) DEFAULT 'open', is_deleted bool DEFAULT false, count int DEFAULT 0);
SELECT create_distributed_table('arbiter_items', 'id') \g /dev/null
CREATE UNIQUE INDEX ON arbiter_items (code) WHERE state = 'open' AND NOT is_deleted;
PREPARE upsert_values (text, bool) AS INSERT INTO arbiter_items (code) VALUES (1), (2)
  ON CONFLICT (code) WHERE state = $1 AND $2 = is_deleted DO UPDATE SET count = arbiter_items.count + 1
  RETURNING count;
EXECUTE upsert_values ('open', false);
EXECUTE upsert_values ('closed', false);
EXECUTE upsert_values ('open', true);
EXECUTE upsert_values (NULL, false);
EXECUTE upsert_values ('open', false);
PREPARE upsert_row AS INSERT INTO arbiter_items (code) VALUES (1)
  ON CONFLICT (code) WHERE state = $1 AND NOT is_deleted DO NOTHING;
EXECUTE upsert_row ('open');
EXECUTE upsert_row ('closed');
PREPARE upsert_group (varchar) AS INSERT INTO arbiter_items (code) SELECT max(code) FROM arbiter_items
  ON CONFLICT (code) WHERE state = $1 AND NOT is_deleted DO UPDATE SET count = 9;
EXECUTE upsert_group ('open');
EXECUTE upsert_group ('closed');
PREPARE upsert_query (text) AS INSERT INTO arbiter_items (code) SELECT code + 1 FROM arbiter_items UNION SELECT 7
  ON CONFLICT (code) WHERE state = $1 AND NOT is_deleted DO NOTHING;
EXECUTE upsert_query ('open');
EXECUTE upsert_query ('closed');
SELECT code, count FROM arbiter_items ORDER BY code;
DEALLOCATE ALL;
DROP TABLE arbiter_items;

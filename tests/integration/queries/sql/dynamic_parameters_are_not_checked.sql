CREATE DOMAIN required_text AS text NOT NULL;
CREATE TABLE users (id int PRIMARY KEY, email required_text);
DO $$ DECLARE r record; result text; BEGIN
  SELECT email INTO r FROM (VALUES (1)) ids(id) LEFT JOIN users USING (id);
  EXECUTE 'SELECT coalesce($1, ''none'')' INTO result USING r.email;
  EXECUTE 'SELECT count(*) FROM users WHERE email = $1' INTO result USING r.email;
END $$;
DO $$ DECLARE r record; result text; BEGIN
  SELECT email INTO r FROM users WHERE id = 1;
  EXECUTE 'SELECT count(*) FROM users WHERE email = $1' INTO result USING r.email;
END $$;
SELECT 'finished';

-- An element whose call has a column among its operands does not affect the list's common type.
CREATE EXTENSION citext;
CREATE TABLE users (login citext, alias text, id bigint, score float8);
INSERT INTO users VALUES ('joe', 'ann', 9007199254740993, 1);
SELECT max(login) IN ('JOE', max(alias)), max(login) NOT IN ('JOE', 'x', upper(max(alias))),
    max(login) IN ('JOE', max('ann'::text)), max(login) IN ('JOE', count(*)::text),
    max(login) IN ('JOE', max('ann'::text) FILTER (WHERE id > 0)),
    max(login) IN ('JOE', string_agg('a', ',' ORDER BY id)),
    max(login) IN ('JOE', min(max(alias)) OVER ()),
    max(id) IN (9007199254740992, max(score))
  FROM users;
SELECT login IN ('JOE', max(alias) OVER ()), login IN ('JOE', lag(alias) OVER ()),
    login IN ('JOE', (row_number() OVER (ORDER BY id))::text) FROM users;
SELECT count(*) FROM users HAVING max(login) IN ('JOE', max(alias));
DROP TABLE users;
DROP EXTENSION citext;

-- Checks which expressions count as the same in GROUP BY, DISTINCT, ON CONFLICT and EXCEPT.
CREATE TABLE form_users (id int PRIMARY KEY, currency char(3), is_deleted bool);
SELECT create_distributed_table('form_users', 'id') \g /dev/null
CREATE UNIQUE INDEX ON form_users (currency) WHERE NOT is_deleted;
CREATE TABLE form_orders (user_id int, quantity int);
INSERT INTO form_users VALUES (1, 'USD', false), (2, 'EU', NULL), (4, 'USD', true);
INSERT INTO form_orders VALUES (1, 1), (1, 2);
SELECT EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id), count(*) FROM form_users u GROUP BY EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id) ORDER BY 1;
SELECT EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id), count(*) FROM form_users u WHERE EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id) GROUP BY EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id) HAVING EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id);
SELECT DISTINCT EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id) FROM form_users u ORDER BY EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id);
SELECT EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id) FROM form_users u GROUP BY EXISTS (SELECT 1 FROM form_orders WHERE user_id < u.id);
SELECT id FROM form_users u WHERE (EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id) AND id = 1) OR (EXISTS (SELECT 1 FROM form_orders WHERE user_id = u.id) AND id = 2);
SELECT id IN (SELECT quantity FROM form_orders WHERE user_id = u.id), count(*) FROM form_users u GROUP BY id IN (SELECT quantity FROM form_orders WHERE user_id = u.id) ORDER BY 1;
SELECT '2' IN (SELECT quantity FROM form_orders WHERE user_id = u.id), count(*) FROM form_users u GROUP BY '2' IN (SELECT quantity FROM form_orders WHERE user_id = u.id) ORDER BY 1;
SELECT '2' IN (SELECT quantity FROM form_orders WHERE user_id = u.id) FROM form_users u GROUP BY '3' IN (SELECT quantity FROM form_orders WHERE user_id = u.id);
SELECT string_agg(DISTINCT currency, ',' ORDER BY currency) FROM form_users;
INSERT INTO form_users VALUES (3, 'USD', false) ON CONFLICT (currency) WHERE is_deleted = false DO NOTHING;
INSERT INTO form_users VALUES (3, 'USD', false) ON CONFLICT (currency) WHERE true <> is_deleted DO NOTHING;
INSERT INTO form_users VALUES (3, 'USD', false) ON CONFLICT (currency) WHERE is_deleted = true DO NOTHING;
SELECT id FROM form_users WHERE currency = 'USD' AND is_deleted = false;
SELECT id FROM form_users WHERE currency = 'USD' AND is_deleted <> false;
SELECT * FROM (SELECT 1.0 n EXCEPT SELECT 1.00) d WHERE n::text = '1.0';
SELECT * FROM (SELECT interval '1 day' n EXCEPT ALL SELECT '24 hours') d WHERE extract(day FROM n) = 1;
DROP TABLE form_users, form_orders;
CREATE TABLE negated_arbiters (id int, is_deleted bool);
CREATE UNIQUE INDEX ON negated_arbiters (id) WHERE NOT is_deleted;
INSERT INTO negated_arbiters VALUES (1, false), (1, false) ON CONFLICT (id) WHERE NOT (is_deleted = true) DO NOTHING;
INSERT INTO negated_arbiters VALUES (1, false) ON CONFLICT (id) WHERE NOT (is_deleted = false) DO NOTHING;
DROP TABLE negated_arbiters;

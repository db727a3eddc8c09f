SET client_min_messages = warning;
DROP TABLE IF EXISTS offers;
DROP DOMAIN IF EXISTS coupon_code, minutes;
CREATE DOMAIN coupon_code AS varchar(6);
CREATE DOMAIN minutes AS interval minute;
CREATE TABLE offers (id int PRIMARY KEY, code coupon_code, hold minutes, reminders minutes[]);
SELECT create_distributed_table('offers', 'id') \gset
-- Control: without the cast, the violation is reported.
PREPARE insert_code AS INSERT INTO offers (id, code) VALUES ($1, $2);
EXECUTE insert_code(1, 'SPRING2027');
PREPARE insert_cast_code AS INSERT INTO offers (id, code) VALUES ($1, $2::coupon_code);
EXECUTE insert_cast_code(2, 'SPRING2027');
PREPARE insert_hold AS INSERT INTO offers (id, hold) VALUES ($1, $2);
EXECUTE insert_hold(3, '15');
-- From the third statement on, the literals are replaced with parameters.
INSERT INTO offers (id, reminders) VALUES (4, '{5}');
INSERT INTO offers (id, reminders) VALUES (5, '{5}');
INSERT INTO offers (id, reminders) VALUES (6, '{5}');
INSERT INTO offers (id, reminders) VALUES (7, '{5}');
SELECT * FROM offers ORDER BY id;
PREPARE read_values AS SELECT $1::minutes, $2::minutes[], $3::coupon_code[], $4::coupon_code, length($4);
EXECUTE read_values('3', '{4}', '{abc}', 'abcdef  ');
EXECUTE read_values('3', '{4}', '{abcdefg}', 'abc');
-- A literal is truncated, also after its statement has been repeated.
INSERT INTO offers (id, code, hold) VALUES (11, 'SPRING2027'::coupon_code, '5');
INSERT INTO offers (id, code, hold) VALUES (12, 'SPRING2027'::coupon_code, '5');
INSERT INTO offers (id, code, hold) VALUES (13, 'SPRING2027'::coupon_code, '5');
INSERT INTO offers (id, code, hold) VALUES (14, 'SPRING2027'::coupon_code, '5');
SELECT * FROM offers WHERE id > 10 ORDER BY id;

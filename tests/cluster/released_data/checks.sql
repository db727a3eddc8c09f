-- The output after an upgrade must equal PostgreSQL's.
SET TimeZone = 'UTC';
SELECT * FROM samples ORDER BY a;
SELECT * FROM shop.currencies ORDER BY code;
SELECT * FROM shop.accounts ORDER BY id;
SELECT * FROM shop.orders ORDER BY id;
SELECT * FROM shop.paid_orders ORDER BY id;
SELECT * FROM shop.totals ORDER BY quantity, md5(email);
SELECT id FROM shop.accounts WHERE email = '7@example.com';
SELECT id FROM shop.accounts WHERE upper(email) = '8@EXAMPLE.COM';
SELECT id FROM shop.orders WHERE account_id = 5 AND status = 'open' ORDER BY id;
SELECT obj_description('shop.orders'::regclass, 'pg_class');
SELECT datname FROM pg_database WHERE datname = 'released_other';
INSERT INTO shop.accounts (id, email) VALUES (100, 'new@example.com') RETURNING *;
INSERT INTO shop.accounts (id, email) VALUES (101, '7@example.com');
INSERT INTO shop.accounts (id, email, currency) VALUES (102, 'yen@example.com', 'JPY');
UPDATE shop.accounts SET cents = cents - 71 WHERE id = 1;
INSERT INTO shop.orders (account_id, quantity) VALUES (100, 2)
    RETURNING id > 150, ticket >= 650, status, doubled, due, note;
INSERT INTO shop.orders (account_id, quantity) VALUES (100, 10);
INSERT INTO shop.orders (account_id, quantity) VALUES (999, 1);
DELETE FROM shop.accounts WHERE id = 5;
SELECT count(*) FROM shop.orders;
ALTER TABLE shop.orders RENAME COLUMN quantity TO ticket_count;
SELECT sum(quantity) FROM shop.totals;
DROP TABLE shop.orders;
DROP SEQUENCE shop.ticket_numbers;
DROP TYPE shop.status;

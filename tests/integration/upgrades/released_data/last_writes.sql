-- The nodes are killed right after these, so they are only in the logs.
UPDATE shop.accounts SET cents = cents + 7 WHERE id = 3;
INSERT INTO shop.orders (id, account_id, ticket, quantity) VALUES (900000, 5, 1, 4);
BEGIN;
UPDATE shop.accounts SET cents = cents - 30 WHERE id = 1;
UPDATE shop.accounts SET cents = cents + 30 WHERE id = 2;
UPDATE shop.orders SET status = 'refunded' WHERE id IN (3, 6);
COMMIT;

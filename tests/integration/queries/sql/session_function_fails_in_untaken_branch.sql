SET client_min_messages = warning;
DROP TABLE IF EXISTS seller_payouts;
CREATE TABLE seller_payouts (payout_id int PRIMARY KEY, seller_id int, approver text);
INSERT INTO seller_payouts VALUES (1, 1, 'ana'), (2, 2, 'ben');
-- Control: without a table, the coordinator evaluates the expression.
SELECT 'control', CASE WHEN current_setting('app.unset_seller', true) IS NULL THEN true
                       ELSE 1 = current_setting('app.unset_seller')::int END;
SELECT count(*) FROM seller_payouts
WHERE CASE WHEN current_setting('app.unset_seller', true) IS NULL THEN true
           ELSE seller_id = current_setting('app.unset_seller')::int END;
UPDATE seller_payouts SET approver = coalesce(approver, current_setting('app.unset_approver')) WHERE payout_id = 1 RETURNING approver;

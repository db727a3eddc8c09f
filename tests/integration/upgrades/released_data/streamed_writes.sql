-- Transactions that the archived slot has not sent, from 0.4 on.
INSERT INTO billing.refunds VALUES (3, 30);
BEGIN;
DELETE FROM billing.refunds WHERE id = 1;
UPDATE billing.refunds SET amount = 21 WHERE id = 2;
COMMIT;
ALTER TABLE billing.refunds ADD COLUMN reason text DEFAULT 'none';
UPDATE billing.refunds SET reason = 'late' WHERE id = 3;
ALTER TABLE billing.refunds ALTER COLUMN amount TYPE bigint;
INSERT INTO billing.refunds VALUES (4, 5000000000);

-- The lookup by name runs in 60% of the payments.
BEGIN;
UPDATE tpcc_warehouse SET w_ytd = w_ytd + :amount_cents / 100.0 WHERE w_id = :w_id;
SELECT w_name, w_street, w_city, w_zip FROM tpcc_warehouse WHERE w_id = :w_id;
UPDATE tpcc_district SET d_ytd = d_ytd + :amount_cents / 100.0 WHERE d_w_id = :w_id AND d_id = :d_id;
SELECT d_name, d_street, d_city, d_zip FROM tpcc_district WHERE d_w_id = :w_id AND d_id = :d_id;
SELECT c_id FROM tpcc_customer
WHERE c_w_id = :other_w_id AND c_d_id = :other_d_id AND c_last = 'NAME' || :last_name
ORDER BY c_first \gset
SELECT c_first, c_last, c_street, c_city, c_zip, c_phone, c_since, c_credit, c_credit_lim,
  c_discount, c_balance
FROM tpcc_customer WHERE c_w_id = :other_w_id AND c_d_id = :other_d_id AND c_id = :c_id FOR UPDATE;
UPDATE tpcc_customer
SET c_balance = c_balance - :amount_cents / 100.0,
  c_ytd_payment = c_ytd_payment + :amount_cents / 100.0, c_payment_cnt = c_payment_cnt + 1,
  c_data = CASE WHEN c_credit = 'BC' THEN left('paid ' || :amount_cents || c_data, 500) ELSE c_data END
WHERE c_w_id = :other_w_id AND c_d_id = :other_d_id AND c_id = :c_id;
INSERT INTO tpcc_history
VALUES (:w_id, :d_id, :other_w_id, :other_d_id, :c_id, now(), :amount_cents / 100.0, 'payment');
COMMIT;

-- The statements between BEGIN and COMMIT run once for each district that has an undelivered order.
BEGIN;
SELECT no_o_id AS order_id FROM tpcc_new_order
WHERE no_w_id = :w_id AND no_d_id = :d_id ORDER BY no_o_id LIMIT 1 FOR UPDATE \pick
DELETE FROM tpcc_new_order WHERE no_w_id = :w_id AND no_d_id = :d_id AND no_o_id = :order_id;
SELECT o_c_id AS c_id FROM tpcc_order WHERE o_w_id = :w_id AND o_d_id = :d_id AND o_id = :order_id \gset
UPDATE tpcc_order SET o_carrier_id = :carrier_id
WHERE o_w_id = :w_id AND o_d_id = :d_id AND o_id = :order_id;
UPDATE tpcc_order_line SET ol_delivery_d = now()
WHERE ol_w_id = :w_id AND ol_d_id = :d_id AND ol_o_id = :order_id;
SELECT (sum(ol_amount) * 100)::bigint AS total_cents FROM tpcc_order_line
WHERE ol_w_id = :w_id AND ol_d_id = :d_id AND ol_o_id = :order_id \gset
UPDATE tpcc_customer
SET c_balance = c_balance + :total_cents / 100.0, c_delivery_cnt = c_delivery_cnt + 1
WHERE c_w_id = :w_id AND c_d_id = :d_id AND c_id = :c_id;
COMMIT;

-- The lookup by name runs in 60% of the transactions.
BEGIN;
SELECT c_id FROM tpcc_customer
WHERE c_w_id = :w_id AND c_d_id = :d_id AND c_last = 'NAME' || :last_name ORDER BY c_first \gset
SELECT c_balance, c_first, c_last FROM tpcc_customer
WHERE c_w_id = :w_id AND c_d_id = :d_id AND c_id = :c_id;
SELECT o_id AS order_id, o_entry_d, o_carrier_id FROM tpcc_order
WHERE o_w_id = :w_id AND o_d_id = :d_id AND o_c_id = :c_id ORDER BY o_id DESC LIMIT 1 \gset
SELECT ol_i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d FROM tpcc_order_line
WHERE ol_w_id = :w_id AND ol_d_id = :d_id AND ol_o_id = :order_id;
COMMIT;

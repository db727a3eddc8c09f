BEGIN;
SELECT d_next_o_id AS order_id FROM tpcc_district WHERE d_w_id = :w_id AND d_id = :d_id \gset
SELECT count(DISTINCT s_i_id) FROM tpcc_order_line
JOIN tpcc_stock ON s_w_id = ol_w_id AND s_i_id = ol_i_id
WHERE ol_w_id = :w_id AND ol_d_id = :d_id AND ol_o_id >= :order_id - 20 AND ol_o_id < :order_id
  AND s_quantity < :quantity;
COMMIT;

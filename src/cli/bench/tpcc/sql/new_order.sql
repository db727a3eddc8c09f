-- The last four statements before COMMIT run once for each order line.
BEGIN;
SELECT c_discount, c_last, c_credit, w_tax FROM tpcc_warehouse JOIN tpcc_customer ON c_w_id = w_id
WHERE w_id = :w_id AND c_d_id = :d_id AND c_id = :c_id;
SELECT d_next_o_id AS order_id, d_tax FROM tpcc_district
WHERE d_w_id = :w_id AND d_id = :d_id FOR UPDATE \gset
UPDATE tpcc_district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = :w_id AND d_id = :d_id;
INSERT INTO tpcc_order VALUES (:w_id, :d_id, :order_id, :c_id, now(), NULL, :line_count);
INSERT INTO tpcc_new_order VALUES (:w_id, :d_id, :order_id);
SELECT (i_price * 100)::int AS price_cents, i_name, i_data FROM tpcc_item WHERE i_id = :i_id \pick
SELECT s_quantity, s_data, substr(s_dist_info, 24 * :d_id - 23, 24) FROM tpcc_stock
WHERE s_w_id = :other_w_id AND s_i_id = :i_id FOR UPDATE;
UPDATE tpcc_stock
SET s_quantity = s_quantity - :quantity + CASE WHEN s_quantity >= :quantity + 10 THEN 0 ELSE 91 END,
  s_ytd = s_ytd + :quantity, s_order_cnt = s_order_cnt + 1,
  s_remote_cnt = s_remote_cnt + CASE WHEN s_w_id = :w_id THEN 0 ELSE 1 END
WHERE s_w_id = :other_w_id AND s_i_id = :i_id;
INSERT INTO tpcc_order_line
VALUES (:w_id, :d_id, :order_id, :line_number, :i_id, :other_w_id, NULL, :quantity,
  :amount_cents / 100.0, 'district information');
COMMIT;

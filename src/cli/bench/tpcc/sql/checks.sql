-- Each query returns 0 for a consistent database. Its column names the condition.
SELECT count(*) AS warehouse_total_equals_districts FROM tpcc_warehouse
JOIN (SELECT d_w_id, sum(d_ytd) AS total FROM tpcc_district GROUP BY 1) AS d ON d_w_id = w_id
WHERE w_ytd <> total;
SELECT count(*) AS district_total_equals_history FROM tpcc_district
JOIN (SELECT h_w_id, h_d_id, sum(h_amount) AS total FROM tpcc_history GROUP BY 1, 2) AS h
  ON h_w_id = d_w_id AND h_d_id = d_id
WHERE d_ytd <> total;
SELECT count(*) AS order_ids_are_consecutive FROM tpcc_district
JOIN (SELECT o_w_id, o_d_id, max(o_id) AS last_id, count(*) AS order_count FROM tpcc_order GROUP BY 1, 2) AS o
  ON o_w_id = d_w_id AND o_d_id = d_id
WHERE d_next_o_id <> last_id + 1 OR order_count <> last_id;
SELECT count(*) AS new_orders_are_the_latest FROM tpcc_district
JOIN (SELECT no_w_id, no_d_id, min(no_o_id) AS first_id, count(*) AS order_count FROM tpcc_new_order GROUP BY 1, 2) AS n
  ON no_w_id = d_w_id AND no_d_id = d_id
WHERE d_next_o_id <> first_id + order_count;
SELECT (SELECT count(*) FROM tpcc_order WHERE o_carrier_id IS NULL)
  - (SELECT count(*) FROM tpcc_new_order) AS undelivered_orders_are_new;
SELECT count(*) AS orders_have_their_lines
FROM (SELECT o_w_id, o_d_id, sum(o_ol_cnt) AS total FROM tpcc_order GROUP BY 1, 2) AS o
JOIN (SELECT ol_w_id, ol_d_id, count(*) AS line_count FROM tpcc_order_line GROUP BY 1, 2) AS l
  ON ol_w_id = o_w_id AND ol_d_id = o_d_id
WHERE total <> line_count;
SELECT (100 * ((SELECT sum(c_balance + c_ytd_payment) FROM tpcc_customer)
  - (SELECT sum(ol_amount) FROM tpcc_order_line WHERE ol_delivery_d IS NOT NULL)))::bigint
  AS balances_equal_deliveries;
-- These two span warehouses.
SELECT (100 * ((SELECT sum(c_ytd_payment) FROM tpcc_customer)
  - (SELECT sum(w_ytd) FROM tpcc_warehouse)))::bigint AS customers_paid_the_warehouses;
SELECT (SELECT sum(s_ytd) FROM tpcc_stock)
  - (SELECT coalesce(sum(ol_quantity), 0) FROM tpcc_order_line WHERE ol_o_id > :customers)
  AS stock_supplied_the_orders;

SELECT create_distributed_table('tpcc_warehouse', 'w_id');
SELECT create_distributed_table('tpcc_district', 'd_w_id');
SELECT create_distributed_table('tpcc_customer', 'c_w_id');
SELECT create_distributed_table('tpcc_history', 'h_w_id');
SELECT create_distributed_table('tpcc_order', 'o_w_id');
SELECT create_distributed_table('tpcc_new_order', 'no_w_id');
SELECT create_distributed_table('tpcc_order_line', 'ol_w_id');
SELECT create_distributed_table('tpcc_stock', 's_w_id');
SELECT create_reference_table('tpcc_item');

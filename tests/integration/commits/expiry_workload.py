"""Rounds of transfers that commit while a batch of younger decisions expires."""

RETENTION_SECONDS = 1
TRANSFER_COUNT = 64
DECISION_BATCH_SIZE = 128
TIME_LIMIT_SECONDS = 60
TRANSFER_SCHEMA = """
CREATE TABLE entries (
    account_id int, transfer_id int, amount int, PRIMARY KEY (account_id, transfer_id));
CREATE TABLE events (account_id int);
SELECT create_distributed_table('entries', 'account_id');
SELECT create_distributed_table('events', 'account_id');
"""

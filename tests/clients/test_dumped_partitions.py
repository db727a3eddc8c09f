"""Partitioned tables in dumps between a cluster and PostgreSQL."""

import pytest

from harness.client_database import assert_equal_output

SCHEMA = """
CREATE TABLE buyers (id int PRIMARY KEY);
INSERT INTO buyers SELECT generate_series(0, 4);
CREATE TABLE orders (id serial, buyer_id int REFERENCES buyers, day date,
    total int CHECK (total > 0), PRIMARY KEY (buyer_id, day, id)) PARTITION BY RANGE (day);
CREATE TABLE january PARTITION OF orders (total DEFAULT 5)
    FOR VALUES FROM (MINVALUE) TO ('2025-02-01');
CREATE TABLE others PARTITION OF orders DEFAULT PARTITION BY HASH (buyer_id);
CREATE TABLE even PARTITION OF others FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE uneven PARTITION OF others FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON orders (total) WHERE total > 10;
CREATE INDEX own_index ON january (day);
ALTER TABLE orders ADD UNIQUE (buyer_id, day, total);
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER keep_row BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION keep_row();
COMMENT ON TABLE even IS 'half';
INSERT INTO orders (buyer_id, day, total)
    SELECT id % 5, date '2025-01-01' + id, id FROM generate_series(1, 60) id;
"""
QUERIES = r"""
SELECT tableoid::regclass, * FROM orders ORDER BY id;
\d+ orders
\d+ january
\d others
\d even
\dP
\di
"""


@pytest.mark.parametrize("is_export", [True, False], ids=["to_postgres", "from_postgres"])
def test_dump_keeps_partitions(database, postgres_database, is_export):
    source, target = (database, postgres_database) if is_export else (postgres_database, database)
    source.run_psql(SCHEMA)
    target.run_psql(source.run_program("pg_dump", "--no-security-labels"))
    assert_equal_output(postgres_database.run_psql(QUERIES), database.run_psql(QUERIES))


def test_dump_keeps_the_distribution(database):
    database.run_psql(SCHEMA + "SELECT create_distributed_table('orders', 'buyer_id');")
    expected = database.run_psql(QUERIES)
    dump = database.run_program("pg_dump")
    assert dump.count("SECURITY LABEL FOR") == 1
    database.run_psql("DROP TABLE orders, buyers; DROP FUNCTION keep_row;" + dump)
    assert_equal_output(expected, database.run_psql(QUERIES))

"""Backups and archives on a real S3 server."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.s3_server import BUCKET_NAME, SECRET_ACCESS_KEY, WEED_BINARY, S3Server
from integration.backups.archive_support import (
    SMALL_CLUSTER,
    get_archive_status,
    get_refusal,
    wait_for_archive,
    write_key_file,
)

pytestmark = pytest.mark.skipif(not WEED_BINARY.exists(), reason="SeaweedFS is not installed")

CREATE_ORDERS = """
CREATE TABLE orders (id int PRIMARY KEY, note text);
SELECT create_distributed_table('orders', 'id');
INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, 50000) id"""
QUERY = "SELECT count(*), sum(hashtext(note)) FROM orders"


@pytest.fixture(scope="module")
def shared_server(tmp_path_factory):
    server = S3Server(tmp_path_factory.mktemp("s3"))
    try:
        server.wait_until_ready()
        yield server
    finally:
        server.stop_server()


@pytest.fixture
def s3_server(shared_server, monkeypatch):
    for name, value in shared_server.get_variables().items():
        monkeypatch.setenv(name, value)
    return shared_server


def test_archive_survives_an_outage_of_s3(s3_server, start_cluster, tmp_path):
    url = f"s3://{BUCKET_NAME}/shop/archive"
    key_flag = write_key_file(tmp_path / "key")
    source = start_cluster(**SMALL_CLUSTER)
    source.run_script(CREATE_ORDERS)
    source.run_tool("archive", "start", url, key_flag)
    # The manifests then follow the first page of a listing.
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(
            lambda index: s3_server.write_object(f"shop/archive/0-{index}", b"x"), range(1100)))
    os.kill(s3_server.process.pid, signal.SIGSTOP)
    try:
        source.run_script("UPDATE orders SET note = 'paid' WHERE id % 3 = 0")
        wait_until(lambda: get_archive_status(source)["lag_seconds"] > 4)
    finally:
        os.kill(s3_server.process.pid, signal.SIGCONT)
    time, expected = wait_for_archive(source), source.run_script(QUERY)
    source.run_script("DROP TABLE orders")
    outputs = [source.run_tool("archive", command).stdout for command in ("status", "stop")]
    assert SECRET_ACCESS_KEY not in "".join(outputs) + source.read_log("coordinator-1")

    target = start_cluster(**SMALL_CLUSTER, shards=5)
    target.run_tool("restore", url, key_flag, "--to-time", time)
    assert target.run_script(QUERY) == expected


def test_incremental_backup_on_s3(s3_server, start_cluster):
    full, incremental = (f"s3://{BUCKET_NAME}/{name}" for name in ("full 100%/ü+&", "incremental/"))
    source, target = (start_cluster(**SMALL_CLUSTER) for _ in range(2))
    source.run_script(CREATE_ORDERS)
    source.run_tool("backup", full)
    assert "is not empty" in source.run_tool("backup", full, check=False).stdout
    source.run_script("DELETE FROM orders WHERE id % 7 = 0")
    source.run_tool("backup", "--base", full, incremental)
    target.run_tool("restore", incremental)
    assert target.run_script(QUERY) == source.run_script(QUERY)


def test_s3_errors_name_their_cause(s3_server, start_cluster, monkeypatch):
    assert 'nothing/manifest" is missing' in get_refusal(f"s3://{BUCKET_NAME}/nothing")
    assert "NoSuchBucket" in get_refusal("s3://other-bucket/archive")
    for url in ("s3://", "s3:///archive", f"s3://user:{SECRET_ACCESS_KEY}@{BUCKET_NAME}/archive"):
        error = get_refusal(url)
        assert "no valid bucket name" in error and SECRET_ACCESS_KEY not in error
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
    cluster = start_cluster(**SMALL_CLUSTER)
    result = cluster.run_tool("archive", "start", f"s3://{BUCKET_NAME}/refused", check=False)
    assert result.returncode == 1 and "SignatureDoesNotMatch" in result.stdout
    assert get_archive_status(cluster) == {"state": "stopped"}
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "needs AWS_ACCESS_KEY_ID and" in get_refusal(f"s3://{BUCKET_NAME}/nothing")

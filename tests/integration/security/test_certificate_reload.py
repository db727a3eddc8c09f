"""Nodes use replaced certificate files without a restart."""

import socket
import ssl
import struct

from harness.certificates import create_certificates
from harness.concurrency import wait_until

SSL_REQUEST = struct.pack("!IHH", 8, 1234, 5679)


def fetch_certificate(cluster):
    context = ssl.create_default_context(cafile=cluster.tls_directory / "ca.crt")
    with socket.create_connection(("127.0.0.1", cluster.port)) as plain_socket:
        plain_socket.sendall(SSL_REQUEST)
        assert plain_socket.recv(1) == b"S"
        with context.wrap_socket(plain_socket, server_hostname="localhost") as tls_socket:
            return tls_socket.getpeercert(binary_form=True)


def test_renewed_certificate_is_used_and_a_damaged_one_is_not(start_cluster):
    cluster = start_cluster(workers=3, shards=4, coordinators=1, threads=1)
    pids, original = cluster.get_pids(), fetch_certificate(cluster)
    (cluster.tls_directory / "node.crt").write_text("damaged")
    wait_until(lambda: "keeping the previous certificates" in cluster.read_log("coordinator-1"))
    assert fetch_certificate(cluster) == original

    create_certificates(cluster.tls_directory.parent, ["localhost"])
    renewed = ssl.PEM_cert_to_DER_cert((cluster.tls_directory / "node.crt").read_text())
    assert renewed != original
    wait_until(lambda: fetch_certificate(cluster) == renewed)
    assert cluster.wait_for_catch_up()
    assert cluster.get_pids() == pids

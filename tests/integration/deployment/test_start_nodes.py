"""Follows the procedure for several machines, with loopback addresses in place of machines."""

import os
import random
import signal
import subprocess
from pathlib import Path

import psycopg

from harness.certificates import create_certificates
from harness.programs import REPOSITORY_ROOT, TESSERA_BINARY, run_tessera


def start_nodes(directory: Path, address: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [REPOSITORY_ROOT / "scripts/start-nodes", directory / "hosts", address, directory],
        env={**os.environ, "PATH": f"{directory}:{TESSERA_BINARY.parent}:{os.environ['PATH']}"},
        capture_output=True, text=True,
    )


def test_hosts_file_yields_a_cluster_across_zones(tmp_path: Path) -> None:
    network = f"127.{random.SystemRandom().randint(1, 250)}.{os.getpid() % 250}"
    lines = ["\ufeff# Saved on Windows", "", f"etcd {network}.1",
             f"Controller\t{network}.1 --shards 8", f"coordinator {network}.1 --threads 1"]
    lines += [f"worker {network}.{index} --zone {zone} --threads 1 --cache-mib 64"
              for index, zone in enumerate("aabc", start=1)]
    (tmp_path / "hosts").write_text("\r\n".join(lines))
    (tmp_path / "password").touch(mode=0o600)
    (tmp_path / "password").write_text("secret\n")
    create_certificates(tmp_path / "tls", [f"{network}.{index}" for index in range(1, 5)])
    tls_directory = tmp_path / f"tls/{network}.1"
    try:
        for index in range(1, 5):
            assert f"Started worker-{network}.{index}" in start_nodes(
                tmp_path, f"{network}.{index}").stdout
        run_tessera("admin", "wait", "--timeout=60", f"--controllers={network}.1:7400",
                    f"--tls-dir={tls_directory}")
        repetition = start_nodes(tmp_path, f"{network}.1")
        assert (repetition.returncode, repetition.stdout) == (0, "")
        assert "lists no node" in start_nodes(tmp_path, f"{network}.9").stderr
        with psycopg.connect(host=f"{network}.1", port=5433, user="tessera", password="secret",
                             dbname="tessera", sslmode="verify-full",
                             sslrootcert=tls_directory / "ca.crt") as connection:
            placements = connection.execute("SELECT replica_workers::text FROM tessera_shards")
            assert [f"{network}.3" in text and f"{network}.4" in text
                    for (text,) in placements] == [True] * 8
    finally:
        for path in tmp_path.glob("*.pid"):
            # A node locks the file while it runs. Afterwards its pid can be another process's.
            if subprocess.run(["flock", "--nonblock", path, "true"]).returncode != 0:
                os.kill(int(path.read_text()), signal.SIGKILL)


def test_hosts_file_accepts_ipv6_addresses_and_cr_line_ends(tmp_path: Path) -> None:
    """The programs are replaced by scripts that print their arguments."""
    for program in ("etcd", "tessera"):
        (tmp_path / program).write_text('#!/bin/sh\necho "$@"\nsleep 3\n')
        (tmp_path / program).chmod(0o700)
    (tmp_path / "hosts").write_text(
        "etcd fd00::1 # first\retcd [fd00::2]\retcd fd00::3\rcontroller fd00::1\r")
    assert "create it with `tessera certificates`" in start_nodes(tmp_path, "fd00::1").stderr
    create_certificates(tmp_path / "tls", ["fd00::1"])
    result = start_nodes(tmp_path, "fd00::1")
    assert result.stdout.split("\n") == ["Started etcd-fd00--1", "Started controller-fd00--1", ""]
    assert "--etcd=[fd00::1]:2379,[fd00::2]:2379,[fd00::3]:2379 " in (
        tmp_path / "controller-fd00--1.log").read_text()


def test_flags_replace_the_defaults(tmp_path: Path) -> None:
    (tmp_path / "tessera").write_text('#!/bin/sh\necho "$@"\nsleep 3\n')
    (tmp_path / "tessera").chmod(0o700)
    (tmp_path / "hosts").write_text("worker 127.0.0.1 --name lost --listen=127.0.0.1:7500\n")
    create_certificates(tmp_path / "tls", ["127.0.0.1"])
    assert start_nodes(tmp_path, "127.0.0.1").returncode == 0
    arguments = (tmp_path / "worker-127.0.0.1.log").read_text()
    assert arguments.endswith("--name lost --listen=127.0.0.1:7500\n")
    for flag in ("--name", "--listen", "--http-listen", "--data-dir"):
        assert arguments.count(flag) == 1

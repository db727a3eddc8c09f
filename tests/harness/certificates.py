"""Certificates for the tests that start single nodes."""

from collections.abc import Iterable
from pathlib import Path

from harness.programs import run_tessera


def create_certificates(output_directory: Path, hosts: Iterable[str]) -> None:
    """Creates the TLS directory `output_directory`/HOST for each of `hosts`."""
    run_tessera("certificates", f"--output-dir={output_directory}", *hosts)


def build_etcd_tls_flags(tls_directory: Path) -> list[str]:
    settings = ["client-cert-auth", f"trusted-ca-file={tls_directory}/ca.crt",
                f"cert-file={tls_directory}/node.crt", f"key-file={tls_directory}/node.key"]
    return [prefix + setting for prefix in ("--", "--peer-") for setting in settings]

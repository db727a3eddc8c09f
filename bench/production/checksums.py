"""Compares the marketplace tables of two databases."""

import hashlib
from typing import Any

import psycopg

TABLES = ("orders", "inventory", "seller_balances")
# The row count and the sum of the rows' hashes, which cover all columns.
Checksum = tuple[int, int]


def compute_checksum(connection: psycopg.Connection[Any], table: str) -> Checksum:
    row_count = checksum = 0
    with connection.cursor().copy(f"COPY {table} TO STDOUT") as rows:
        for row in rows:
            row_count += 1
            checksum += int.from_bytes(hashlib.blake2b(row, digest_size=8).digest(), "big")
    return row_count, checksum


def compute_checksums(connection: psycopg.Connection[Any]) -> dict[str, Checksum]:
    connection.execute("SET TimeZone = 'UTC'")
    return {table: compute_checksum(connection, table) for table in TABLES}


def compare_checksums(copy_name: str, expected_checksums: dict[str, Checksum],
                      copy: psycopg.Connection[Any]) -> list[str]:
    """Prints the row counts of `copy`, and returns the differences."""
    failures = []
    for table, actual in compute_checksums(copy).items():
        expected = expected_checksums[table]
        print(f"{copy_name}: {actual[0]} of {expected[0]} rows of {table}", flush=True)
        if actual != expected:
            failures.append(f"{copy_name}: expected (row count, checksum) = {expected} for {table};"
                            f" got {actual}")
    return failures

"""An index of release 0.4 whose function now has another result.

released_data/collated_calls/create_archive makes the archive.
"""

import pytest

from harness.concurrency import wait_until
from integration.upgrades.test_released_data import DIRECTORY, start_archived_cluster

pytestmark = pytest.mark.xdist_group("archived_ports")


def test_rebuilt_index_has_the_collation_of_its_call(create_cluster):
    cluster = start_archived_cluster(create_cluster, DIRECTORY / "collated_calls/data.tar.xz")
    lookup = "SELECT id FROM users WHERE fold_case(email) = 'É'"
    wait_until(lambda: "folded_emails" in cluster.run_script(f"EXPLAIN {lookup}"))
    output = cluster.run_script(f"""
        INSERT INTO users VALUES (3, 'b'), (4, 'é') ON CONFLICT (fold_case(email)) DO NOTHING;
        ALTER DOMAIN address SET DEFAULT 'none';
        {lookup}; SELECT count(*) FROM users""")
    assert output.split() == ["1", "3"]
    cluster.run_tool("check")

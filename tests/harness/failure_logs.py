"""A pytest plugin that keeps the logs and exit statuses of the nodes when a test fails.

PYTEST_DONT_REWRITE
"""

import re
import shutil
from collections.abc import Generator
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import Cluster

FAILURE_DIRECTORY = Path(__file__).resolve().parents[2] / "build/failures"

# The clusters whose directories still exist, including those that a module's tests share.
active_clusters: list[Cluster] = []


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if not report.failed:
        return
    for cluster in active_clusters:
        directory_name = re.sub(r"[^\w.]+", "-", f"{item.path.stem}-{item.name}")[:200]
        target = FAILURE_DIRECTORY / directory_name / cluster.directory.name
        if (cluster.directory / "logs").exists():
            shutil.copytree(cluster.directory / "logs", target, dirs_exist_ok=True)
            report.sections.append(("nodes", f"{cluster.describe_exits()}; logs: {target}"))
            (target / "exit-statuses.txt").write_text(cluster.describe_exits() + "\n")

"""The clusters for restores of rows that have tens of megabytes."""

import pytest

# On overloaded cores, such a row can stall a primary until it fails over. A single replica cannot.
large_row_layouts = pytest.mark.parametrize("layout", [
    pytest.param({"workers": 1, "replicas": 1}, id="one_replica"),
    pytest.param({"workers": 3}, id="three_replicas", marks=pytest.mark.exclusive),
])

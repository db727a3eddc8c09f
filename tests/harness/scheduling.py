"""A pytest plugin that divides the tests among the processes of `--dist=loadgroup`."""

import pytest

FIRST_MARKERS = ("slow", "xdist_group")
# Each test there keeps several cores busy, so those of a module run one at a time.
HEAVY_DIRECTORY = "resources"


def uses_module_fixture(item: pytest.Function) -> bool:
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    """Keeps the tests of a module that share a server together, and starts long work first."""
    if not config.getoption("loadgroup", False):
        return
    for item in items:
        is_grouped = uses_module_fixture(item) or item.path.parent.name == HEAVY_DIRECTORY
        if is_grouped and not item.get_closest_marker("xdist_group"):
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}"))
    items.sort(key=lambda item: [not item.get_closest_marker(name) for name in FIRST_MARKERS])

"""A pytest plugin that divides the tests among the processes of `--dist=loadgroup`."""

import pytest


def uses_module_fixture(item: pytest.Function) -> bool:
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    """Keeps the tests of a module that share a server together, and starts long work first."""
    if not config.getoption("loadgroup", False):
        return
    slow_items, grouped_items, single_items = [], [], []
    for item in items:
        if item.get_closest_marker("xdist_group"):
            grouped_items.append(item)
        elif uses_module_fixture(item):
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}"))
            grouped_items.append(item)
        elif item.get_closest_marker("slow"):
            slow_items.append(item)
        else:
            single_items.append(item)
    items[:] = slow_items + grouped_items + single_items

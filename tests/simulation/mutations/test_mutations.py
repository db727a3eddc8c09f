"""Keeps the mutations in step with the source. scripts/check-mutations builds and runs them."""

import pytest
from mutation_check import REPOSITORY_DIRECTORY, Mutation, load_mutations


@pytest.mark.parametrize("mutation", load_mutations(), ids=lambda mutation: mutation.name)
def test_mutation_changes_the_source(mutation: Mutation) -> None:
    sources = mutation.mutate_sources(REPOSITORY_DIRECTORY)
    assert sources
    for path, text in sources.items():
        assert text != path.read_text()

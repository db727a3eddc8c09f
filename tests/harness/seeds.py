"""Selects the seeds of the randomized tests, as tests/simulation/environment.h does in C++."""

import os


def list_seeds(default_count: int = 1) -> range:
    """Returns TESSERA_SEED_COUNT seeds, or `default_count`, from TESSERA_FIRST_SEED or from 1."""
    first_seed = int(os.environ.get("TESSERA_FIRST_SEED", 1))
    return range(first_seed, first_seed + int(os.environ.get("TESSERA_SEED_COUNT", default_count)))

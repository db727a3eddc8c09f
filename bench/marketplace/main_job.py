"""Runs each form of the mix on a new cluster and on one PostgreSQL node in turn."""

import argparse

from common.cluster_setup import (
    add_core_arguments, create_application_role, get_endpoints, run_default_cluster,
)
from harness.programs import REPOSITORY_ROOT, run_tessera
from marketplace.mix_targets import run_loaded_postgres, run_mix

# The flags for Tessera and for PostgreSQL. The client counts keep the p99 below 20 ms on 16 cores.
# "speculative" is last because it changes the tables.
FORMS = {
    "uniform": ("--uniform -c 512", "--uniform -c 128"),
    "skewed": ("-c 128", "-c 48"),
    "procedures": ("--mix=procedures -c 384", "--mix=procedures -c 64"),
    "speculative": ("-c 384", "-c 48"),
}
WARMUP_SECONDS = 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Latencies are in ms.")
    add_core_arguments(parser)
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--buyers", type=int, default=1000000)
    parser.add_argument("--superuser", action="store_true",
                        help="log in as the superuser instead of an ordinary role")
    arguments = parser.parse_args()
    with run_default_cluster(arguments) as cluster, run_loaded_postgres(arguments) as postgres_uri:
        servers = {"tessera": get_endpoints(cluster), "postgres": [postgres_uri]}

        def measure_rates(label: str, form: str, seconds: int) -> list[float]:
            return [run_mix(endpoints, f"{name} {label}", flags, seconds)["total"]["tps"]
                    for (name, endpoints), flags in zip(servers.items(), FORMS[form])]

        run_tessera("bench", "load", "-d", servers["tessera"][0], f"--buyers={arguments.buyers}")
        if not arguments.superuser:
            servers = {name: create_application_role(endpoints)
                       for name, endpoints in servers.items()}
        measure_rates("warm-up", "uniform", WARMUP_SECONDS)
        for form in sorted(arguments.forms, key=list(FORMS).index):
            if form == "speculative":
                with cluster.open_connection() as connection:
                    connection.execute((REPOSITORY_ROOT / "workload/speculate.sql").read_text())
            tessera_rate, postgres_rate = measure_rates(form, form, arguments.seconds)
            print(f"{form} ratio: {tessera_rate / postgres_rate:.2f}", flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env bash
# Runs each load without and with escrow columns, on the loaded cluster that the PG* variables name.
# Arguments go to `tessera bench run`, for example: bench/locks/escrow.sh -c 128 -T 10
# MODES=false or MODES=true runs only one of the two.
set -euo pipefail
root=$(dirname "$0")/../..
binary=${TESSERA_BINARY:-$root/build/release/tessera}
for load in "--uniform" "--mix=marketplace" "--mix=transfer" "--mix=checkout --listings=1"; do
    for mode in ${MODES:-false true}; do
        sed "s/escrow = true/escrow = $mode/g" "$root/workload/escrow.sql" |
            psql --no-psqlrc --quiet --set=ON_ERROR_STOP=1
        # shellcheck disable=SC2086
        "$binary" bench run --progress=0 $load "$@" | awk -v label="$load escrow=$mode" '
            $1 == "checkout" && NF == 9 { checkout = ", checkout p99 " $4 " ms" }
            $1 == "total" { result = $2 " tps, p99 " $4 " ms" checkout ", " $7 " retries" }
            END { print label ": " result ", " $0 }'
    done
done

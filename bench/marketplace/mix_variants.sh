#!/usr/bin/env bash
# Runs the uniform mix with prepared statements and with literals, and then at RATE transactions/s
# without and with a report that repeats, on the loaded cluster that the PG* variables name.
# Arguments go to `tessera bench run`, for example: bench/marketplace/mix_variants.sh -c 320 -j 12 -T 10
set -euo pipefail
binary=${TESSERA_BINARY:-$(dirname "$0")/../../build/release/tessera}
rate=${RATE:-30000}

run_mix() {
    local label=$1
    shift
    "$binary" bench run --progress=0 --uniform "$@" | awk -v label="$label" '
        $1 == "total" { result = $2 " tps, p50 " $3 " ms, p99 " $4 " ms" }
        END { print label ": " result ", " $0 }'
}

# The first run after a load is slower, whatever its protocol.
run_mix warm-up "$@"
run_mix prepared --protocol=prepared "$@"
run_mix simple --protocol=simple "$@"
run_mix "no report" --rate="$rate" "$@"
psql --no-psqlrc --quiet --output=/dev/null \
    <<< 'SELECT status, count(*), sum(quantity) FROM orders GROUP BY status \watch 0.001' &
trap 'kill $!' EXIT
run_mix report --rate="$rate" "$@"

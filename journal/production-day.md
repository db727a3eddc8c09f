# The production day benchmark

The published figures come from short runs with one event each. `bench/run production/day` runs all events in one
cluster, beside staff queries and a change feed.

## Decisions

- **Nodes start through `scripts/start-nodes`,** each on a loopback address. `cluster start` has no zones, and a hosts
  file is what several machines need. `Fleet.run_script` is the only code that runs a command for a host.
- **The load is a sequence of runs.** The timeline of `bench run` has no transaction types, and its duration is fixed,
  while that of a rebalance is not known. The cost is up to 0.7 s without load per phase at 500 tps, and a backlog that
  ends with its segment. Histograms per type in the timeline, and a run that ends on a signal, would remove both.
- **The consumer is a PostgreSQL subscriber,** which does the initial copy and reconnects by itself. It applies
  changes in one process; its highest rate has not been measured.

## Findings

- A coordinator that streams a slot takes 10.03 s to stop after SIGTERM, and one with an idle session 0.07 s.
- One run failed in the benchmark itself: a coordinator stopped while a segment's clients connected, which
  `bench run` does not tolerate. Such a segment is now launched once more.
- The worst phase of the interactive mix on default tables was the spike: the checkout p99 of the other clients rose
  from 27 to 287 ms. That is one run at 500 tps on two busy cores, and their checkouts include the hot listing.

# Prometheus rules for one cluster whose nodes are all scraped as the job "tessera".
groups:
  - name: tessera
    rules:
      - alert: TesseraShardsUnavailable
        expr: max(tessera_unavailable_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards accept no writes. Run `tessera admin wait --timeout 5`."
      - alert: TesseraTimestampQuorumLost
        expr: max(tessera_quorum_lost) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No statement runs without the timestamp quorum. Run `tessera admin wait --timeout 5`.
      - alert: TesseraNoLeadingController
        expr: absent(tessera_controller_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so no shard can fail over. Check etcd and the controllers.
      - alert: TesseraDiskFull
        expr: tessera_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of disk space."
      - alert: TesseraNodeDown
        expr: up{job="tessera"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TesseraShardsUnderReplicated
        expr: max(tessera_under_replicated_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have a replica that is down or has not caught up."
      - alert: TesseraShardsUnconfirmed
        expr: max(tessera_unconfirmed_shards) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards cannot fail over until all of their workers have reported."
      - alert: TesseraShardsConcentrated
        expr: max(tessera_concentrated_shards) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards are spread over fewer zones than they could be."
      - alert: TesseraReplicaLag
        expr: tessera_replica_lag_entries > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A follower of {{ $labels.instance }} lacks {{ $value }} committed entries."
      - alert: TesseraSlotLag
        expr: max(tessera_slot_lag_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A replication slot retains {{ $value | humanizeDuration }} of old row versions."
      - alert: TesseraSlotInvalidated
        expr: max(tessera_invalid_slots) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replication slots have lost changes. See pg_replication_slots."
      - alert: TesseraUnknownOutcomes
        # The series starts with its first error, which increase() alone would miss.
        expr: >-
          increase(tessera_errors_total{sqlstate="08007"}[10m]) > 0
          or (tessera_errors_total{sqlstate="08007"}
              unless tessera_errors_total{sqlstate="08007"} offset 10m)
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} got 08007, and have to look up those commits."
      - alert: TesseraCertificateExpires
        expr: tessera_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
      - alert: TesseraUpgradeNotFinalized
        expr: max(tessera_upgraded_nodes) > 0
        for: 7d
        labels: {severity: info}
        annotations:
          summary: Finish the upgrade with `tessera admin finalize-upgrade`, or roll it back.

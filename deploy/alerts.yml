# Prometheus alerting rules. Scrape each node's admin port with job="cerise".
# docs/operations.md gives the response to each alert.
groups:
  - name: cerise-nodes
    rules:
      - alert: CeriseNodeDown
        expr: up{job="cerise"} == 0 or cerise_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready."}
      - alert: CeriseDiskFilling
        expr: predict_linear(cerise_disk_free_bytes[1h], 12 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within 12 hours."}
      - alert: CeriseDiskUnusable
        expr: cerise_disk_nearly_full == 1 or cerise_raft_is_disk_stalled == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full or stalled."}
      - alert: CeriseFilesDamaged
        expr: cerise_damaged_files > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot repair its damaged files."}
      - alert: CeriseCertificateExpiring
        expr: cerise_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
      - alert: CeriseBackupOld
        # One replica of each region is enough.
        expr: >
          time() - max by (role, region) (cerise_last_backup_timestamp_seconds
            * on (instance) group_left (role, region) cerise_node_info{role="replica"}) > 2 * 86400
          or time() - cerise_last_backup_timestamp_seconds
            * on (instance) group_left (node) cerise_node_info{role="operator"} > 2 * 86400
          or time() - max(cerise_last_backup_timestamp_seconds
            * on (instance) cerise_node_info{role="aggregator"}) > 2 * 86400
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.region `The round log` }} has no backup from the last two days."
      - alert: CeriseManifestBehind
        expr: cerise_manifest_revision < scalar(max(cerise_manifest_revision))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has an old manifest."}
  - name: cerise-shifts
    rules:
      - alert: CeriseNoLeader
        expr: cerise_raft_has_leader == 0 or cerise_gateway_has_leader == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} reaches no leader."}
      - alert: CeriseNeedsResumption
        expr: cerise_raft_needs_resumption == 1 or cerise_region_cold_start == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Start the absent peers of {{ $labels.instance }}, or run `cerise node resume`."
      - alert: CeriseClockWrong
        expr: abs(cerise_raft_clock_error_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s ahead of log time."
      - alert: CeriseFrequentElections
        expr: increase(cerise_raft_elections_total[10m]) > 5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps starting elections."}
      - alert: CeriseRequestsUndecided
        expr: >
          rate(cerise_gateway_answers_total{status="unknown"}[5m]) > 1
          or sum without (reason) (rate(cerise_gateway_answer_reasons_total{reason=~"overloaded|no_leader|timeout"}[5m])) > 1
          or rate(cerise_gateway_shed_requests_total[5m]) > 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} rejects requests, or gets no decision or vote in time."}
      - alert: CeriseRegionUnreachable
        expr: cerise_stream_reachable == 0 and on (instance) cerise_raft_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach region {{ $labels.peer }}."}
      - alert: CeriseStreamHalted
        expr: cerise_stream_halted == 1
        labels: {severity: critical}
        annotations: {summary: "The stream with region {{ $labels.peer }} has lost messages."}
      - alert: CeriseLineNearlyFull
        expr: cerise_line_utilization > 0.95 and on (instance) cerise_raft_is_leader == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.line }} from {{ $labels.source }} is nearly full."}
      - alert: CeriseLineOverLimit
        expr: cerise_line_utilization > 1 and on (instance) cerise_raft_is_leader == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A limit of {{ $labels.line }} from {{ $labels.source }} is pending."}
      - alert: CeriseLinesUnconfirmed
        expr: cerise_unconfirmed_lines > 0 and on (instance) cerise_raft_is_leader == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} lines of {{ $labels.instance }} await confirmation."}
  - name: cerise-training
    rules:
      - alert: CeriseModelStale
        expr: max(cerise_last_opened_round) - max(cerise_latest_model_round) > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Rounds abort, and sites will fall back to their local policy."}
      - alert: CeriseModelWorseThanRule
        expr: cerise_model_loss_ratio > 1.1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The model forecasts the sites of {{ $labels.instance }} badly."}
      - alert: CeriseModelWorseThanCheckpoint
        expr: cerise_model_loss_over_checkpoint > 1.05
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "An earlier model is better at the sites of {{ $labels.instance }}."}
      - alert: CerisePrivacyBudgetSpent
        expr: >-
          cerise_privacy_epsilon_spent > 0.9 * cerise_privacy_epsilon_limit
          and on (instance) cerise_privacy_units{state="eligible"} > 0
          and on (instance) cerise_privacy_units{state="retired"} == 0
        labels: {severity: warning}
        annotations: {summary: "The first sites of {{ $labels.instance }} will soon stop training."}
      - alert: CeriseMetersUnconfirmed
        expr: cerise_privacy_units{state="unconfirmed"} > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} meters of {{ $labels.instance }} do not train. Run `cerise data confirm`."
      - alert: CerisePrivacyLedgerMissing
        expr: cerise_privacy_ledger_missing == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no current ledger, so its sites train once a day at most."
      - alert: CeriseSitesOnFallback
        expr: cerise_sites{state="fallback"} > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} sites of {{ $labels.instance }} use their local policy."}
  # Scrape each site daemon's api_port, also with job="cerise".
  - name: cerise-sites
    rules:
      - alert: CeriseSiteTokenExpiring
        expr: >-
          cerise_site_token_expiry_timestamp_seconds - time()
          < 0.4 * cerise_site_token_lifetime_seconds
        labels: {severity: warning}
        annotations: {summary: "The token of {{ $labels.instance }} is not being renewed."}
      - alert: CeriseSiteGatewayLost
        expr: cerise_site_gateway_connected == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot book shifts or get revocations."}
      - alert: CeriseSiteModelStale
        expr: cerise_site_model_usable == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no recent model."}
      - alert: CeriseSiteEquipmentFailing
        expr: cerise_site_equipment_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The apply_command of {{ $labels.instance }} keeps failing."}
      - alert: CeriseFleetSiteStopped
        expr: cerise_fleet_stopped_sites > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Sites of {{ $labels.instance }} do not run; see its /v1/sites."}

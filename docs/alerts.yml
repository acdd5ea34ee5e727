# Example Prometheus alert rules. They expect a job named "keelbox" that scrapes every node's metrics port:
#
#   - job_name: keelbox
#     scrape_interval: 5s
#     scheme: https
#     tls_config: { ca_file: ca.pem }
#     file_sd_configs: [{ files: [prometheus-targets.json] }]    # `keelbox init` writes it, and ca.pem
#
# Each alert's "runbook" names a section of operators.md.
groups:
  - name: keelbox
    interval: 5s
    rules:
      - alert: KeelboxLedgerWentBack
        expr: keelbox_host_conditions{kind="ledger-went-back"} > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has seen records that the ledger no longer has"
          runbook: The ledger has gone back
      - alert: KeelboxTenantRefused
        expr: keelbox_tenants{state="refused"} > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} tenants on {{ $labels.instance }} are refused"
          runbook: A tenant is refused
      - alert: KeelboxTenantNotServed
        expr: sum by (instance) (keelbox_tenants{state=~"booting|healing|fenced"}) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} tenants on {{ $labels.instance }} are not served"
          runbook: A tenant is booting, healing or fenced
      - alert: KeelboxWritesRefused
        expr: keelbox_host_conditions{kind=~"takes-no-writes|disk-full"} > 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} turns writes away: {{ $labels.kind }}"
          runbook: A host reports a condition
      - alert: KeelboxTenantsHaveNoHost
        expr: sum(keelbox_ledger_orphaned_tenants) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The hosts of {{ $value }} tenants are down, and no other has taken them over"
          runbook: A host is down, or has lost its disk
      - alert: KeelboxWritesStall
        expr: keelbox_oldest_pending_write_seconds > 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "A write on {{ $labels.instance }} has waited {{ $value }} s"
          runbook: Writes are slow
      - alert: KeelboxLedgerSlow
        expr: histogram_quantile(0.99, rate(keelbox_wait_publish_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Anchors from {{ $labels.instance }} take over 100 ms"
          runbook: Writes are slow
      - alert: KeelboxTenantsKeepBooting
        expr: rate(keelbox_fences_total[5m]) > 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps starting new generations"
          runbook: A tenant is booting, healing or fenced
      - alert: KeelboxCopiesMissing
        expr: keelbox_missing_copies > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Tenants of {{ $labels.instance }} lack {{ $value }} copies"
          runbook: A host is down, or has lost its disk
      - alert: KeelboxNodeDown
        expr: up{job="keelbox"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: A host is down, or has lost its disk
      - alert: KeelboxHostCutOff
        expr: keelbox_host_conditions{kind=~"cut-off-.*"} > 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is running, and is {{ $labels.kind }}"
          runbook: A host reports a condition
      - alert: KeelboxHostInTrouble
        expr: keelbox_host_conditions{kind!~"cut-off-.*|takes-no-writes|disk-full|ledger-went-back"} > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}"
          runbook: A host reports a condition
      - alert: KeelboxHostDiskFilling
        expr: predict_linear(keelbox_disk_free_bytes[1h], 4 * 3600) < 2^30
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within four hours"
          runbook: A disk is filling
      - alert: KeelboxCleaningBehind
        expr: keelbox_cleaning_debt_bytes > keelbox_live_bytes + 2^30
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Cleaning on {{ $labels.instance }} is not keeping up"
          runbook: A disk is filling
      - alert: KeelboxBadBlocks
        expr: keelbox_bad_block_reads > 0
        labels: { severity: ticket }
        annotations:
          summary: "The drive of {{ $labels.instance }} has blocks that it cannot read"
          runbook: A drive is failing
      - alert: KeelboxScrubBehind
        expr: keelbox_scrub_age_seconds > 3 * 86400
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "A copy on {{ $labels.instance }} was last read through {{ $value | humanizeDuration }} ago"
          runbook: The scrub is behind
      - alert: KeelboxHostLogFailing
        expr: increase(keelbox_log_failures_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is failing its log's writes"
          runbook: A drive is failing
      # A replica that is down exports nothing, so the groups and their sizes are remembered for a week.
      - record: keelbox:ledger_members
        expr: max by (group) (last_over_time(keelbox_ledger_members[7d]))
      - alert: KeelboxLedgerGroupHasNoLeader
        expr: keelbox:ledger_members unless on (group) keelbox_ledger_leading == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "Ledger group {{ $labels.group }} has no leader, so its tenants cannot boot, fail over, or write objects and lifetimes"
          runbook: A ledger replica is down
      - alert: KeelboxLedgerIsGone
        expr: absent(keelbox_ledger_members)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No ledger replica answers"
          runbook: A ledger replica is down
      # A group that has a leader excuses a dead replica by itself.
      - alert: KeelboxLedgerWaitsForReplica
        expr: max by (group) (keelbox_ledger_awaited_peers) > 0 unless on (group) keelbox_ledger_leading == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Ledger group {{ $labels.group }} waits for a replica: start it, or run `keelbox ledger give-up` if its machine will not return"
          runbook: A ledger group waits for a replica
      - alert: KeelboxLedgerReplicaLost
        expr: sum by (group) (keelbox_ledger_voting) < keelbox:ledger_members
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Ledger group {{ $labels.group }} lacks a replica, and so has less margin for the next failure"
          runbook: A ledger replica is down
      - alert: KeelboxLedgerReplicaCutOff
        expr: keelbox_ledger_cut_off == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Most hosts cannot reach {{ $labels.instance }}"
          runbook: A ledger replica is down
      - alert: KeelboxLedgerKeepsRestarting
        expr: increase(keelbox_ledger_restarts_total[15m]) > 3
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} keeps failing the ledger's writes"
          runbook: A drive is failing
      - alert: KeelboxLedgerHistoryLost
        expr: max by (group) (keelbox_ledger_lost_volumes) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No replica of ledger group {{ $labels.group }} has {{ $value }} files of its locked history"
          runbook: Locked history is lost
      - alert: KeelboxLedgerDiskFilling
        expr: predict_linear(keelbox_ledger_disk_free_bytes[1h], 4 * 3600) < 2^31 or keelbox_ledger_disk_full == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The ledger disk of {{ $labels.instance }} is full, or will be within four hours"
          runbook: A disk is filling
      - alert: KeelboxArchiveBehind
        expr: keelbox_archive_lag_seconds > 600
        labels: { severity: ticket }
        annotations:
          summary: "The archive may lack writes that {{ $labels.instance }} took {{ $value | humanizeDuration }} ago"
          runbook: The archive is behind
      # The hosts' lag leaves out an archive that cannot be read, while another gets the writes.
      - alert: KeelboxArchiveStuck
        expr: max(max_over_time(keelbox_ledger_archives_behind[2m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} of the registered archives have had no whole round for over 10 minutes"
          runbook: The archive is behind
      # A host that has restarted knows no lag until an archiver calls.
      - alert: KeelboxArchiverGone
        expr: keelbox_archiver_seen == 0 and max_over_time(keelbox_archiver_seen[1d]) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "No archiver has called {{ $labels.instance }} since it started"
          runbook: The archive is behind
      - alert: KeelboxCertificateExpiring
        expr: min(keelbox_certificate_expiry_timestamp_seconds > 0) - time() < 10 * 86400
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The public certificate expires in {{ $value | humanizeDuration }}"
          runbook: The public certificate is expiring

# Example alert rules for the metrics of `orderpipe monitor`, scraped as the job "orderpipe".
groups:
  - name: orderpipe
    rules:
      - alert: OrderpipeMonitorDown
        expr: up{job="orderpipe"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The monitor does not answer, so no other alert can fire
      - alert: OrderpipePartitionUnavailable
        expr: orderpipe_partition_available == 0 unless on (partition) orderpipe_partition_state{state="standby"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Partition {{ $labels.partition }} refuses requests
      - alert: OrderpipePartitionStateUnknown
        expr: orderpipe_partition_state{state="unknown"} == 1 or orderpipe_monitor_data_age_seconds > 30
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: The monitor has no current answers from a majority, so the nodes are down or it is cut off
      - alert: OrderpipeAllOrdersRejected
        expr: orderpipe_partition_state{state=~"halted|order_limit|reconciling"} == 1
        labels: {severity: critical}
        annotations:
          summary: Partition {{ $labels.partition }} rejects all new orders ({{ $labels.state }})
      - alert: OrderpipeNodeNotActive
        expr: orderpipe_node_state{state="active"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is not active, so its group tolerates no further failure
      - alert: OrderpipeReplicaDiverged
        expr: orderpipe_node_digest_differs == 1 or increase(orderpipe_replica_discards_diverged_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} computed another state than its group
      - alert: OrderpipeHighLatency
        expr: >-
          histogram_quantile(0.99, sum by (partition, le)
          (rate(orderpipe_replica_send_latency_microseconds_bucket{role="reply"}[1m]))) > 3000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 from sequencer to reply exceeds 3 ms in partition {{ $labels.partition }}
      - alert: OrderpipeFrequentViewChanges
        expr: max by (partition) (increase(orderpipe_log_view_changes_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The leader of partition {{ $labels.partition }} changes repeatedly
      - alert: OrderpipePacketLoss
        expr: >-
          rate(orderpipe_transport_lost_datagrams_total[5m])
          > 0.001 * rate(orderpipe_transport_received_datagrams_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 0.1% of the datagrams to {{ $labels.node }} are lost
      - alert: OrderpipeOpenOrdersNearLimit
        expr: orderpipe_risk_open_orders > 0.8 * orderpipe_risk_max_open_orders
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Partition {{ $labels.partition }} holds over 80% of max_open_orders
      - alert: OrderpipeUndatedIdsNearLimit
        expr: >-
          orderpipe_order_undated_ids > 0.8 * orderpipe_order_undated_id_capacity
          or (orderpipe_order_undated_ids_full_seconds >= 0 and orderpipe_order_undated_ids_full_seconds < 7 * 86400)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Partition {{ $labels.partition }} has used 80% of its undated IDs, or will use all within a week, so clients should send trading_day
      - alert: OrderpipeUndatedIdsFullSoon
        expr: >-
          orderpipe_order_undated_ids >= orderpipe_order_undated_id_capacity
          or (orderpipe_order_undated_ids_full_seconds >= 0 and orderpipe_order_undated_ids_full_seconds < 2 * 3600)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Within two hours, partition {{ $labels.partition }} answers requests without trading_day with day_required
      - alert: OrderpipeRiskTableNearLimit
        expr: >-
          orderpipe_risk_accounts > 0.8 * orderpipe_risk_max_accounts
          or orderpipe_risk_controls > 0.8 * orderpipe_risk_max_controls
          or orderpipe_risk_client_controls > 0.8 * orderpipe_risk_max_client_controls
          or orderpipe_risk_positions > 0.8 * orderpipe_risk_max_positions
          or orderpipe_risk_replaces > 0.8 * orderpipe_risk_max_replaces
          or orderpipe_risk_groups > 0.8 * orderpipe_risk_max_groups
          or orderpipe_risk_instruments > 0.8 * orderpipe_risk_max_instruments
          or orderpipe_risk_fill_totals > 0.8 * orderpipe_risk_max_fill_totals
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Partition {{ $labels.partition }} has used over 80% of a limit, which `orderpipe status` names
      # One restarted replica counts again what it replays, so these two need a second one.
      - alert: OrderpipeLateFill
        expr: count by (partition) (increase(orderpipe_reply_decisions_total{reason="late_fill"}[15m]) > 0) > 1
        labels: {severity: warning}
        annotations:
          summary: Partition {{ $labels.partition }} has had a fill of an order that was not open, so reconcile the audit's late_fill rows
      - alert: OrderpipeOverfill
        expr: count by (partition) (increase(orderpipe_reply_decisions_total{reason="overfill"}[15m]) > 0) > 1
        labels: {severity: critical}
        annotations:
          summary: Partition {{ $labels.partition }} has had a fill beyond its order, so reconcile the audit's overfill rows
      - alert: OrderpipeStalePrices
        expr: max by (partition) (orderpipe_risk_stale_prices) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Partition {{ $labels.partition }} has {{ $value }} stale reference prices, whose market orders are rejected
      - alert: OrderpipeAccountsBeyondLimit
        expr: max by (partition) (orderpipe_risk_accounts_over_limit) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: In {{ $value }} accounts of partition {{ $labels.partition }}, the exposure exceeds the balance, as `orderpipe accounts` shows
      - alert: OrderpipeStandbyLagging
        expr: max by (partition) (orderpipe_site_standby_lag_milliseconds) > 5000
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The standby of partition {{ $labels.partition }} is over 5 s behind
      - alert: OrderpipeStandbyBroken
        expr: orderpipe_site_standby_diverged == 1 or orderpipe_site_standby_has_gap == 1
        labels: {severity: critical}
        annotations:
          summary: The standby of partition {{ $labels.partition }} can no longer follow its primary
      - alert: OrderpipeCheckpointsFailing
        expr: increase(orderpipe_replica_failed_checkpoints_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} cannot write snapshots
      - alert: OrderpipeDiskLow
        expr: orderpipe_disk_free_bytes < 10 * 2^30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} has less than 10 GiB of free disk space
      - alert: OrderpipeAuditRecordNearLimit
        expr: >-
          orderpipe_audit_required_bytes > 0.8 * orderpipe_audit_max_bytes
          or predict_linear(orderpipe_audit_required_bytes[5m], 1800) > orderpipe_audit_max_bytes
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} will soon have a full audit record, and new orders are refused unless two have room
      - alert: OrderpipeAuditRecordIncomplete
        expr: orderpipe_audit_complete == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} lacks audit records of the current or the previous day, or has not verified them since its start, so they may have fewer than three copies
      - alert: OrderpipeAuditArchiveFailing
        expr: orderpipe_audit_archive_failing == 1
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} cannot archive audit files, and keeps them until its audit record is full
      - alert: OrderpipeAuditRecordAtLimit
        expr: orderpipe_audit_at_limit == 1
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} has a full, unwritable or lagging audit record, and new orders are refused unless two have room
      - alert: OrderpipeAuditRecordFailing
        expr: increase(orderpipe_audit_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} cannot write, read or archive an audit file
  # For the --metrics-port of each gateway, scraped as the job "orderpipe-gateway".
  - name: orderpipe-gateway
    rules:
      - alert: OrderpipeGatewayDown
        expr: up{job="orderpipe-gateway"} == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.instance }} does not answer
      - alert: OrderpipeGatewayRefusesOrders
        expr: orderpipe_gateway_available == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.instance }} is cut off from a partition, or that partition refuses orders
      - alert: OrderpipeGatewayNearConnectionLimit
        expr: orderpipe_gateway_connections > 0.8 * orderpipe_gateway_max_connections
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} will soon evict or refuse connections
      - alert: OrderpipeGatewayOverloaded
        expr: sum by (instance) (increase(orderpipe_gateway_fix_overloads_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} has paused FIX sessions or refused their requests
      - alert: OrderpipeGatewayStoreCannotGrow
        expr: increase(orderpipe_gateway_store_allocation_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} lacks disk space, so it keeps fewer FIX reports
      - alert: OrderpipeGatewayOmitsAuditRows
        expr: increase(orderpipe_gateway_omitted_audit_rows_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} has rejected so many orders that the audit has only their number
      - alert: OrderpipeGatewayLostReports
        expr: increase(orderpipe_gateway_fix_lost_messages_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Client {{ $labels.client }} asked for FIX messages that were no longer stored

#!/usr/bin/env bash
# Sourced by run-lan once its cluster runs. Brings one partition to the state of a late trading day:
# $ID_COUNT generated IDs from the directory $LATE_DAY, which the first use of a date fills, and then
# $OPEN_ORDER_COUNT open orders from checked traffic.

scratch=${scratch:?run-lan sets it}
id_count=${ID_COUNT:-200000000} open_order_count=${OPEN_ORDER_COUNT:-10000000}

# The index replaces that of a checkpoint, which must be stable.
until (($(find "$scratch" -path '*/order-*' -name '*.manifest' | wc -l) >= 3)); do sleep 0.5; done
sleep 1
run_on_servers stop_server >/dev/null
epoch_day=$(($(date +%s) / 86400))
mkdir -p "$LATE_DAY/$epoch_day-$id_count"
benchmarks/run-storage late-day --ids "$id_count" --epoch-day "$epoch_day" "$LATE_DAY/$epoch_day-$id_count" "$scratch"/*/data/order-*
run_on_servers restart_server >/dev/null
wait_for_cluster
if grep "cannot obtain" "$scratch"/*/logs/order-*.log >&2; then
  echo "error: the IDs in $LATE_DAY were not loaded; delete that directory if another build wrote it" >&2
  exit 1
fi
run_on 0 ./orderpipe warm-up "$CLUSTER" >/dev/null
run_on 0 ./orderpipe bench "$CLUSTER" --traffic resting-orders --rate 800000 --warmup 0 --seconds $((open_order_count / 770000 + 1)) \
  --no-separate-sockets 2>&1 | tail -n 1 >&2

# After a restart the replicas verify all their files, at the full speed of the disk.
while [[ $(run_on 0 ./orderpipe status "$CLUSTER" --json) == *'files to verify'* ]]; do sleep 1; done

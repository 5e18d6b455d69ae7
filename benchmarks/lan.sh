#!/usr/bin/env bash
# Sourced by scripts whose first arguments are SERVER_COUNT and CORES_PER_SERVER. Creates the emulated
# machines, and defines `hosts` and `run_on MACHINE_INDEX COMMAND...`.
[[ -n ${LAN_NAMESPACE:-} ]] || LAN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"

server_count=$1 server_cores=$2
mtu=${MTU:-1500}
# The processors of this process's affinity mask, in ascending order.
mapfile -t processors < <(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' |
  awk -F- '{ for (id = $1; id <= $NF; id++) print id }')
gateway_cores=$((${#processors[@]} - server_count * server_cores))
if ((gateway_cores < 1)); then
  echo "error: $server_count servers of $server_cores cores leave none of ${#processors[@]} for the gateways" >&2
  exit 2
fi

# Machine 0 runs the gateways.
get_address() { echo "192.0.2.$(($1 + 1))"; }

run_on() {
  local first=0 count=$gateway_cores
  (($1 == 0)) || first=$((gateway_cores + ($1 - 1) * server_cores)) count=$server_cores
  ORDERPIPE_NODE_OPTIONS="-XX:MaxRAM=$((4 * count))g ${ORDERPIPE_NODE_OPTIONS:-}" \
    nsenter --net="/run/netns/machine-$1" taskset -c "$(IFS=,; echo "${processors[*]:first:count}")" "${@:2}"
}

mkdir -p /run/netns
mount -t tmpfs none /run/netns
ip link add switch mtu "$mtu" up type bridge
# A switch has no firewall, whose hooks would run on the sender's core.
[[ ! -d /proc/sys/net/bridge ]] || echo 0 >/proc/sys/net/bridge/bridge-nf-call-iptables
hosts=()
for index in $(seq 0 "$server_count"); do
  ip netns add "machine-$index"
  ip link add "port-$index" mtu "$mtu" master switch up type veth peer name eth0 mtu "$mtu" netns "machine-$index"
  ip -n "machine-$index" address add "$(get_address "$index")/24" dev eth0
  ip -n "machine-$index" link set eth0 up
  ip -n "machine-$index" link set lo up
  ((index == 0)) || hosts+=("$(get_address "$index")")
done

#!/usr/bin/env bash
# Caps four workers' links with tc, with Trivet's throttles off. Prints the calibrated and the tracked
# rates, and a short query's time alone and beside a long one. Needs root, iproute2 and psql.
# Usage: capped-links.sh TRIVET [CAP_MB_PER_SECOND]
set -euo pipefail
trivet=$(realpath "$1")
cap=${2:-20}
directory=$(mktemp -d)
prefix=trivet-$$
hosts=(1 2 3 4 5)

run_on() { ip netns exec "$prefix-$1" "${@:2}"; }
run_sql() { run_on 5 psql "$url" -qAt -v ON_ERROR_STOP=1 "$@"; }
set_cap() {
  for host in 1 2 3 4; do
    run_on $host tc qdisc replace dev eth0 root tbf rate "$1mbps" burst 128kb latency 10ms
  done
}
print_rates() {
  echo "$1: $(run_sql -c "SELECT round((link_bytes_per_second / 1e6)::numeric, 1) FROM system.nodes" | xargs) MB/s"
}
create_query() {
  echo "SELECT sum(a.x % 7 + b.y % 7) FROM $1 a JOIN $1 b ON a.y = b.x"
}
time_query() { run_sql -c '\timing' -c "$(create_query "$1")" | grep -o '[0-9.]* ms'; }
remove_cluster() {
  for host in "${hosts[@]}"; do
    run_on "$host" "$trivet" cluster down --directory "$directory/$host" >/dev/null || true
  done
  for host in "${hosts[@]}" switch; do ip netns delete "$prefix-$host" || true; done
  rm -rf "$directory"
}
trap remove_cluster EXIT

cat >"$directory/profile.toml" <<PROFILE
time_factor = 1
coordinator_count = 1
[[workers]]
count = 4
disk_count = 1
disk_bytes_per_second = 0
seek_bytes = 0
link_bytes_per_second = 0
memory_bytes = 3_000_000_000
PROFILE
"$trivet" cluster init --directory "$directory/template" --profile "$directory/profile.toml" \
  --hosts 192.0.2.1,192.0.2.2,192.0.2.3,192.0.2.4 --coordinator-hosts 192.0.2.5 \
  --cores-per-host 2 --no-tls >/dev/null
PGPASSWORD=$(<"$directory/template/admin-password")
export PGPASSWORD
ip netns add "$prefix-switch"
run_on switch ip link add bridge0 up type bridge
for host in "${hosts[@]}"; do
  ip netns add "$prefix-$host"
  run_on switch ip link add "port$host" type veth peer name eth0 netns "$prefix-$host"
  run_on switch ip link set "port$host" master bridge0 up
  run_on "$host" ip address add "192.0.2.$host/24" dev eth0
  run_on "$host" ip link set eth0 up
  run_on "$host" ip link set lo up
done
set_cap "$cap"
for host in "${hosts[@]}"; do
  cp -a "$directory/template" "$directory/$host"
  url=$(run_on "$host" "$trivet" cluster up --directory "$directory/$host" --host "192.0.2.$host")
done
run_on 5 "$trivet" cluster wait --directory "$directory/5" >/dev/null
print_rates "calibrated at a cap of $cap MB/s"

run_sql -c "CREATE TABLE small (x bigint, y bigint) DISTRIBUTED RANDOMLY" \
  -c "CREATE TABLE large (x bigint, y bigint) DISTRIBUTED RANDOMLY" \
  -c "INSERT INTO small SELECT i * 1000003000001, (100001 - i) * 1000003000001 FROM generate_series(1, 100000) i" \
  -c "INSERT INTO large SELECT x + i, y + i FROM small, generate_series(1, 400) i"
for _ in 1 2 3 4; do long_time=$(time_query large); done
echo "long query alone: $long_time"
print_rates "tracked at a cap of $cap MB/s"
echo "short query alone: $(for _ in 1 2 3 4 5; do time_query small; done | xargs)"
echo "long query beside them: $(time_query large)" &
sleep 1
echo "short query beside it: $(for _ in 1 2 3 4 5; do time_query small; done | xargs)"
wait
for new_cap in $((cap / 2)) $((cap * 2)); do
  set_cap $new_cap
  time_query large >/dev/null
  print_rates "tracked at a cap of $new_cap MB/s"
done

#!/usr/bin/env bash
# One run of the comparison in splits.md, from the root of either checkout. With "load", it only loads the data.
set -uo pipefail
directory=${SPLITS_DIRECTORY:-/tmp/splits}
script=$(dirname "$(readlink -f "$0")")/splits.py
queries=q02,q05,q07,q11,q12
run_benchmark() {
  ./trivet benchmark queries --profile "${PROFILE:-eighth-14-variable}" --scale-factor "${SCALE_FACTOR:-110}" --seed 5309 \
    --base-port 13000 --directory "$directory/cluster" --set trivet.buffer_cache=on --warmups 0 --runs 1 --timeout 120 "$@" 2>&1
}
measure() { "${PYTHON:-$directory/python/bin/python}" "$script" "$directory/cluster" "$@" 2>&1 | tail -20; }
mkdir -p "$directory"
if [[ ${1:-} == load ]]; then
  run_benchmark --queries "$queries" --no-throttles | tail -20 | cut -c1-100
  exit
fi
run_benchmark --queries "$queries" --keep-running | awk '/^q[0-9]/ { printf "%s ", $2 } /equal|rror|differ/ { print }' | cut -c1-200
measure "$queries" TIMED
if [[ -f journal/splits.py ]]; then
  echo >>"$directory/runs"
  none=off=work_stealing,send_queues,receiver_priority
  case $(wc -l <"$directory/runs") in
    1) measure q07,q12 all "none:$none" queues_priority:off=work_stealing "deep_windows:$none;@window_divisor=1" \
      stealing:off=send_queues,receiver_priority,second_owners ;;
    2) measure q07,q12 all no_ranges:off=checkpoints late:@early_percent=0 own_replica:@reads_peer_cache=0 \
      large_queue:@queue_bytes=750000000 ;;
    *) measure q07,q12 all "none:$none" queues_priority:off=work_stealing retain_memory:@retain=1 retain_disk:@retain=2 \
      mirror_memory:@retain=3 ;;
  esac
fi
./trivet cluster down --directory "$directory/cluster" >/dev/null 2>&1
exit 0

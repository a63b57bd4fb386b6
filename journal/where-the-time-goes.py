"""Usage: where-the-time-goes.py STATUS_JSON CACHE FILE...  Prints the rows of where-the-time-goes.md.

STATUS_JSON is the output of `trivet cluster status --json` for a siltmark-240 cluster on this machine.
CACHE is the value of trivet.buffer_cache. Each query runs three times, and its median run is reported.
"""

import dataclasses
import json
import math
import os
import pathlib
import statistics
import sys
import time
from typing import Any

import psycopg

DISK_BYTES_PER_SECOND = 1_600_000
LINK_BYTES_PER_SECOND = 9_600_000
RESOURCES = ("disk", "network", "cpu")
Json = dict[str, Any]


@dataclasses.dataclass
class Run:
    plan: Json
    seconds: float
    host_busy_fraction: float
    runnable_thread_count: float


def read_host_ticks() -> tuple[int, int]:
    """Returns the busy and the total ticks of all cores."""
    ticks = [int(field) for field in pathlib.Path("/proc/stat").read_text().split()[1:9]]
    return sum(ticks) - ticks[3] - ticks[4], sum(ticks)


def sum_run_queue_seconds(pids: list[int]) -> float:
    """Returns the time for which the processes' threads were runnable without a core."""
    nanos = 0
    for pid in pids:
        for path in pathlib.Path(f"/proc/{pid}/task").glob("*/schedstat"):
            try:
                nanos += int(path.read_text().split()[1])
            except OSError:  # The thread has ended.
                pass
    return nanos / 1e9


def run_query(connection: psycopg.Connection[Any], sql: str, pids: list[int]) -> Run:
    queue_seconds = sum_run_queue_seconds(pids)
    busy_before, total_before = read_host_ticks()
    start = time.perf_counter()
    (plan,) = connection.execute("EXPLAIN (ANALYZE, FORMAT JSON) " + sql).fetchall()[0]
    seconds = time.perf_counter() - start
    busy_after, total_after = read_host_ticks()
    return Run(
        json.loads(plan) if isinstance(plan, str) else plan,
        seconds,
        (busy_after - busy_before) / (total_after - total_before),
        (sum_run_queue_seconds(pids) - queue_seconds) / seconds / len(pids),
    )


def compute_limits(plan: Json, disk_counts: dict[str, int]) -> list[float]:
    """Returns the seconds that each resource needs for the plan's work, if it is spread perfectly."""
    return [
        sum(node["disk_bytes"] for node in plan["nodes"]) / sum(disk_counts.values()) / DISK_BYTES_PER_SECOND,
        sum(node["network_sent_bytes"] for node in plan["nodes"]) / len(disk_counts) / LINK_BYTES_PER_SECOND,
        sum(operator["cpu_seconds"] or 0 for operator in plan["operators"]) / len(os.sched_getaffinity(0)),
    ]


def get_busiest_seconds(task: Json) -> float:
    return max(task[f"{resource}_busy_seconds"] for resource in RESOURCES)


def format_fragment(tasks: list[Json], disk_counts: dict[str, int]) -> str:
    tasks = sorted(tasks, key=lambda task: task["elapsed_seconds"])
    split_index = math.ceil(0.9 * len(tasks))
    early, late = tasks[:split_index], tasks[split_index:] or tasks[-1:]
    early_seconds = sum(task["elapsed_seconds"] for task in early)
    finish_seconds = [task["elapsed_seconds"] for task in (tasks[(len(tasks) - 1) // 2], early[-1], tasks[-1])]
    busy_seconds = [sum(task[f"{resource}_busy_seconds"] for task in early) for resource in RESOURCES]
    busy_seconds.append(early_seconds - sum(map(get_busiest_seconds, early)))
    return " ".join(
        [
            "/".join(f"{seconds:.2f}" for seconds in finish_seconds),
            "/".join(f"{100 * seconds / early_seconds:.0f}" for seconds in busy_seconds),
            f"{statistics.mean(map(get_busiest_seconds, late)) / statistics.mean(map(get_busiest_seconds, early)):.2f}",
            f"{sum(disk_counts[task['node_id']] == 1 for task in late)}/{len(late)}",
        ]
    )


def print_rows() -> None:
    status = json.loads(pathlib.Path(sys.argv[1]).read_text())
    workers = [node for node in status["nodes"] if node["role"] == "worker"]
    disk_counts = {worker["node_id"]: len(worker["data_directories"]) for worker in workers}
    pids = [worker["pid"] for worker in workers]
    connection = psycopg.connect(status["url"], autocommit=True, prepare_threshold=None)
    connection.execute("SELECT set_config('trivet.buffer_cache', %s, false)", [sys.argv[2]])
    print("query total planning limits host% runnable | fragment start 50%/90%/last busy%+wait% work one-disk")
    for path in map(pathlib.Path, sys.argv[3:]):
        run = sorted((run_query(connection, path.read_text(), pids) for _ in range(3)), key=lambda run: run.seconds)[1]
        limits = "/".join(f"{seconds:.2f}" for seconds in compute_limits(run.plan, disk_counts))
        line = (
            f"{path.stem} {run.plan['elapsed_seconds']:.2f} {run.plan['planning_seconds']:.2f} {limits}"
            f" {100 * run.host_busy_fraction:.0f} {run.runnable_thread_count:.1f}"
        )
        starts = {segment["fragment_id"]: segment["fragment_start_seconds"] for segment in run.plan["segments"]}
        for fragment_id, start_seconds in sorted(starts.items()):
            tasks = [task for task in run.plan["tasks"] if task["fragment_id"] == fragment_id]
            line += f" | {fragment_id} {start_seconds:.2f} {format_fragment(tasks, disk_counts)}"
        print(line, flush=True)


print_rows()

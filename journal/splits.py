"""Time queries on a running local cluster under several variants, for splits.md.

Usage: splits.py CLUSTER_DIRECTORY QUERIES VARIANT...

A variant is NAME[:ITEM;...]. An item is off=OPTIMIZATIONS, force=OPTIMIZATIONS, SETTING=VALUE or @PARAMETER=VALUE.
Each line has the seconds of each query, their sum, the workers' CPU seconds, and the time over the limit: the workers'
CPU time plus their cores' idle time, over their CPU time. Every answer must equal the first one that was seen.
"""
import hashlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import psycopg

CLUSTER_DIRECTORY = Path(sys.argv[1])
QUERY_DIRECTORY = Path(os.environ.get("QUERY_DIRECTORY", Path(__file__).parent.parent / "workload/queries"))
PARAMETER_DIRECTORY = Path(tempfile.gettempdir(), "trivet-experiment")
DIGEST_FILE = CLUSTER_DIRECTORY.parent / "digests.json"
WORKER_PIDS = [int(file.read_text().split()[0]) for file in CLUSTER_DIRECTORY.glob("nodes/worker-*/pid")]
WORKER_CORES = {f"cpu{core}" for pid in WORKER_PIDS for core in os.sched_getaffinity(pid)}
SETTING_NAMES = {"off": "disabled_optimizations", "force": "forced_optimizations"}


def read_usage() -> tuple[float, float, float]:
    """Return the time, the workers' CPU seconds and their cores' idle seconds."""
    processes = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in WORKER_PIDS]
    cores = [line.split() for line in Path("/proc/stat").read_text().splitlines() if line.split()[0] in WORKER_CORES]
    return (time.monotonic(), sum(int(fields[11]) + int(fields[12]) for fields in processes) / 100,
            sum(int(fields[4]) + int(fields[5]) for fields in cores) / 100)


def open_connection(items: str) -> psycopg.Connection:
    connection = psycopg.connect(
        host="127.0.0.1", port=json.loads((CLUSTER_DIRECTORY / "cluster.json").read_text())["base_port"], user="trivet",
        dbname="trivet", password=(CLUSTER_DIRECTORY / "admin-password").read_text().strip(), autocommit=True)
    connection.execute("SET trivet.result_cache = off; SET statement_timeout = '60s'")
    for name, value in (item.split("=") for item in items.split(";") if item):
        if name.startswith("@"):
            (PARAMETER_DIRECTORY / name[1:]).write_text(value)
        else:
            connection.execute(f"SET trivet.{SETTING_NAMES.get(name, name)} = '{value}'")
    return connection


def measure_variant(name: str, items: str, digests: dict) -> str:
    usages, texts = [], []
    with open_connection(items) as connection:
        for query in sys.argv[2].split(","):
            start = read_usage()
            rows = connection.execute((QUERY_DIRECTORY / f"{query}.sql").read_text()).fetchall()
            usages.append([end - begin for begin, end in zip(start, read_usage())])
            digest = hashlib.sha256(repr(sorted(map(repr, rows))).encode()).hexdigest()
            texts.append(f"{usages[-1][0]:.2f}/{1 + usages[-1][2] / usages[-1][1]:.2f}"
                         + ("" if digests.setdefault(query, digest) == digest else " WRONG"))
    seconds, cpu_seconds, idle_seconds = map(sum, zip(*usages))
    return f"{name} {' '.join(texts)} = {seconds:.2f} cpu {cpu_seconds:.0f} x{1 + idle_seconds / cpu_seconds:.2f}"


def measure_variants() -> None:
    digests = json.loads(DIGEST_FILE.read_text()) if DIGEST_FILE.exists() else {}
    PARAMETER_DIRECTORY.mkdir(exist_ok=True)
    for variant in sys.argv[3:]:
        name, _, items = variant.partition(":")
        try:
            print(measure_variant(name, items, digests), flush=True)
        except psycopg.Error as error:
            print(name, "failed:", str(error)[:150], flush=True)
        for file in PARAMETER_DIRECTORY.iterdir():
            file.unlink()
    DIGEST_FILE.write_text(json.dumps(digests))


measure_variants()

"""Usage: result-reuse.py URL FILE...  Times queries after appends; see result-reuse.md.

It adds rows to a Siltmark cluster, so use a disposable one.
"""

import pathlib
import statistics
import sys
import time

import psycopg

connection = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
queries = {pathlib.Path(name).stem: pathlib.Path(name).read_text() for name in sys.argv[2:]}


def append_baskets(count=500):
    (last_id,) = connection.execute("SELECT max(basket_id) FROM baskets").fetchall()[0]
    with connection.transaction():
        for table in ("baskets", "sales"):
            columns = (connection.execute(f"TABLE {table} LIMIT 0").description or [])[1:]
            connection.execute(
                f"INSERT INTO {table} SELECT basket_id + {count}, {', '.join(c.name for c in columns)}"
                f" FROM {table} WHERE basket_id > {last_id - count}"
            )


def run_query(sql, cache):
    connection.execute(f"SET trivet.result_cache = {cache}")
    start = time.perf_counter()
    cursor = connection.execute(sql)
    milliseconds = 1000 * (time.perf_counter() - start)
    (outcome,) = connection.execute(
        "SELECT result_cache FROM system.queries ORDER BY query_id DESC LIMIT 1 OFFSET 1"
    ).fetchall()[0]
    return milliseconds, sorted(map(repr, cursor)), outcome


samples: dict = {name: [] for name in queries}
for round_index in range(5):
    append_baskets()
    for name, sql in queries.items():
        runs = [run_query(sql, cache) for cache in ("off", "on", "on")]
        assert runs[0][1] == runs[1][1] == runs[2][1], name
        samples[name].append([run[0] for run in runs] + [runs[1][2]])
print("query, outcomes; ms: off, on in round 2; medians of rounds 3-5: off, appended, repeated")
for name, rounds in samples.items():
    times = rounds[1][:2] + [statistics.median(r[i] for r in rounds[2:]) for i in range(3)]
    print(name, "".join(str(r[3])[0] for r in rounds), *(f"{value:7.1f}" for value in times))

"""Checks with pyarrow the export of ExportTest's typed table.

Arguments: the export's directory and its row count.
"""

import sys
from datetime import date, datetime, time, timezone
from decimal import Decimal
from math import inf, isnan
from uuid import UUID

from pyarrow import parquet

# Each column's Arrow type, and its values where id % 3 is 1 and 2.
EXPECTED_COLUMNS: dict[str, tuple[str, object, object]] = {
    "boolean": ("bool", True, False),
    "smallint": ("int16", -(2**15), 2**15 - 1),
    "integer": ("int32", -(2**31), 2**31 - 1),
    "bigint": ("int64", -(2**63), 2**63 - 1),
    "numeric(9,2)": ("decimal128(9, 2)", Decimal("-9999999.99"), Decimal("0.01")),
    "numeric(18,3)": ("decimal128(18, 3)", Decimal("-999999999999999.999"), Decimal("1.234")),
    "numeric(19,0)": ("decimal128(19, 0)", -1, 10**19 - 1),
    "numeric(38,1)": ("decimal128(38, 1)", Decimal("-" + "9" * 37 + ".9"), 0),
    "numeric": ("decimal256(76, 38)", Decimal("-0.125"), Decimal("1024.5")),
    "real": ("float", -0.10000000149011612, inf),
    "double precision": ("double", "NaN", 1e-300),
    "char(3)": ("string", "a", "abc"),
    "varchar(5)": ("string", "", " a "),
    "text": ("string", "Tromsø 😀", "a\nb"),
    "date": ("date32[day]", date.min, date.max),
    "time": ("time64[us]", time.min, time.max),
    "timestamp": ("timestamp[us]", datetime(1500, 1, 2, 3, 4, 5, 6), datetime(2300, 1, 1)),
    "timestamptz": (
        "timestamp[us, tz=UTC]",
        datetime(1969, 12, 31, 23, 59, 59, 999999, timezone.utc),
        datetime(2024, 6, 1, 12, tzinfo=timezone.utc),
    ),
    "interval": ("string", "-00:00:00.000001", "1 year 2 mons -3 days +04:05:06.7"),
    "uuid": (
        "extension<arrow.uuid>",
        UUID("00112233-4455-6677-8899-aabbccddeeff"),
        UUID("ffffffff-0000-0000-0000-000000000001"),
    ),
}


def check_export(directory: str, row_count: int) -> None:
    table = parquet.read_table(directory, page_checksum_verification=True)
    ids = table["id"].to_pylist()
    assert sorted(ids) == list(range(1, row_count + 1))
    assert table.column_names == ["id", *EXPECTED_COLUMNS]
    for name, (type_name, first, second) in EXPECTED_COLUMNS.items():
        assert str(table[name].type) == type_name, (name, table[name].type)
        for row_id, value in zip(ids, table[name].to_pylist(), strict=True):
            actual = "NaN" if isinstance(value, float) and isnan(value) else value
            assert actual == (None, first, second)[row_id % 3], (name, row_id, value)


if __name__ == "__main__":
    check_export(sys.argv[1], int(sys.argv[2]))

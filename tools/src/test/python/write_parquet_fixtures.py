"""Writes the files in ../resources/parquet with pyarrow, in forms that DuckDB does not write."""

import datetime
import decimal
import pathlib

import pyarrow
import pyarrow.parquet

OUTPUT_DIRECTORY = pathlib.Path(__file__).parent.parent / "resources" / "parquet"
TIME = datetime.datetime(1969, 12, 31, 23, 59, 58, 123000)
COLUMNS = {
    "flag": (True, pyarrow.bool_()),
    "id": (-7, pyarrow.int64()),
    "ratio": (0.1, pyarrow.float64()),
    "note": ("é", pyarrow.string()),
    "small": (decimal.Decimal("-1.25"), pyarrow.decimal128(5, 2)),
    "large": (decimal.Decimal("-12345678901234567890.5"), pyarrow.decimal256(38, 1)),
    "day": (TIME.date(), pyarrow.date32()),
    "seen": (TIME, pyarrow.timestamp("ns")),
}
OPTIONS_BY_FILE = {
    "int96": {"use_deprecated_int96_timestamps": True, "version": "1.0", "compression": "gzip"},
    "integer-decimals": {
        "store_decimal_as_integer": True,
        "coerce_timestamps": "ms",
        "compression": "lz4",
    },
    "delta-page-v2": {
        "data_page_version": "2.0",
        "compression": "zstd",
        "use_dictionary": False,
        "column_encoding": {
            "flag": "RLE",
            "id": "DELTA_BINARY_PACKED",
            "note": "DELTA_BYTE_ARRAY",
            "large": "DELTA_BYTE_ARRAY",
        },
    },
    "byte-stream-split": {
        "compression": "brotli",
        "write_page_checksum": True,
        "use_dictionary": False,
        "column_encoding": {
            "id": "BYTE_STREAM_SPLIT",
            "ratio": "BYTE_STREAM_SPLIT",
            "small": "BYTE_STREAM_SPLIT",
            "note": "DELTA_LENGTH_BYTE_ARRAY",
        },
    },
}

if __name__ == "__main__":
    table = pyarrow.table(
        {
            name: pyarrow.array([value, None, value], data_type)
            for name, (value, data_type) in COLUMNS.items()
        }
    )
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    for name, options in OPTIONS_BY_FILE.items():
        path = OUTPUT_DIRECTORY / f"{name}.parquet"
        pyarrow.parquet.write_table(table, path, store_schema=False, **options)

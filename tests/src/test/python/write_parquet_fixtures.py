"""Writes the Parquet files in ../resources with pyarrow, in forms that DuckDB does not write."""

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


def write_checksummed_pages():
    """Writes nullable columns whose definition levels also decode from a wrong offset."""
    numbers = [None if index % 16 in (0, 15) else index % 3 for index in range(64)]
    columns = {
        "dictionary": numbers,
        "delta": numbers,
        "flag": [None if number is None else number > 0 for number in numbers],
        "dense": [str(index % 5) for index in range(64)],
    }
    pyarrow.parquet.write_table(
        pyarrow.table(columns),
        OUTPUT_DIRECTORY.parent / "checksummed-v2-pages.parquet",
        store_schema=False,
        compression="none",
        data_page_version="2.0",
        write_page_checksum=True,
        write_statistics=False,
        use_dictionary=["dictionary", "dense"],
        column_encoding={"delta": "DELTA_BINARY_PACKED", "flag": "RLE"},
    )


if __name__ == "__main__":
    write_checksummed_pages()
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

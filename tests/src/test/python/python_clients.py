"""Drives psycopg 3, SQLAlchemy and pandas against the URL in TRIVET_URL."""

import datetime
import decimal
import os
import unittest
import uuid

import pandas
import psycopg
import sqlalchemy

URL = os.environ["TRIVET_URL"]
VALUES = (
    True,
    7,
    2**40,
    1.5,
    "é",
    decimal.Decimal("-12345.670"),
    datetime.date(2024, 2, 29),
    datetime.datetime(2024, 2, 29, 1, 2, 3, 4),
    datetime.datetime(2024, 2, 29, tzinfo=datetime.timezone.utc),
    datetime.timedelta(days=3, seconds=4),
    datetime.time(23, 59, 58, 7),
    uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
)


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect(URL))

    def select_rows(self, *arguments, **options):
        return self.connection.execute(*arguments, **options).fetchall()

    def test_round_trips_text_and_binary_parameters(self):
        for placeholder, binary in (("%t", False), ("%b", True)):
            sql = "SELECT " + ", ".join([placeholder] * len(VALUES))
            for _ in range(7):  # psycopg prepares a statement from its sixth execution on.
                self.assertEqual(self.select_rows(sql, VALUES, binary=binary), [VALUES])
            sql = "SELECT 2 = ANY(" + placeholder + ")"
            self.assertEqual(self.select_rows(sql, [[1, 2]]), [(True,)])
            for value in VALUES[-2:]:
                sql = f"SELECT {placeholder} = ANY({placeholder})"
                self.assertEqual(self.select_rows(sql, [value, [value]]), [(True,)])

    def test_round_trips_arrays(self):
        for placeholder, binary in (("%t", False), ("%b", True)):
            for value in VALUES:
                # psycopg leaves the type of a list of strings to the server.
                cast = "::text[]" if value is None or isinstance(value, str) else ""
                array = [value, None]
                rows = self.select_rows(f"SELECT {placeholder}{cast}", [array], binary=binary)
                self.assertEqual(rows, [(array,)])

    def test_commits_and_rolls_back(self):
        self.connection.execute("CREATE TABLE psycopg_rows (id int, note text)")
        rows = [(1, "a"), (2, None)]
        self.connection.cursor().executemany("INSERT INTO psycopg_rows VALUES (%s, %s)", rows)
        self.connection.commit()
        self.connection.execute("TRUNCATE psycopg_rows")
        self.assertRaises(psycopg.errors.DivisionByZero, self.select_rows, "SELECT 1 / 0")
        self.connection.rollback()
        self.assertEqual(self.select_rows("SELECT * FROM psycopg_rows ORDER BY id"), rows)

    def test_reads_named_cursor(self):
        with self.connection.cursor("named") as cursor:
            cursor.execute("SELECT i FROM generate_series(1, 250) i WHERE i > %s ORDER BY i", [9])
            self.assertEqual([row[0] for row in cursor], list(range(10, 251)))

    def test_copies_both_ways(self):
        rows = [("1", "a\tb\n"), ("2", None)]
        cursor = self.connection.execute("CREATE TABLE psycopg_copy (id int, note text)")
        with cursor.copy("COPY psycopg_copy FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        with cursor.copy("COPY (SELECT * FROM psycopg_copy ORDER BY id) TO STDOUT") as copy:
            self.assertEqual(list(copy.rows()), rows)

    def test_copies_binary_values_both_ways(self):
        types = "bool int4 int8 float8 text numeric date timestamp timestamptz interval".split()
        types += ["time", "uuid"]
        columns = ", ".join(f"value_{name} {name}" for name in types)
        cursor = self.connection.execute(f"CREATE TABLE psycopg_binary ({columns})")
        with cursor.copy("COPY psycopg_binary FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(types)
            copy.write_row(VALUES)
        with cursor.copy("COPY psycopg_binary TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(types)
            self.assertEqual(list(copy.rows()), [VALUES])


# pandas 2 needs SQLAlchemy 2, whose driver is psycopg 3. SQLAlchemy 1.4 only has psycopg2.
DRIVER = "psycopg2" if sqlalchemy.__version__.startswith("1.") else "psycopg"


class PandasTest(unittest.TestCase):
    def setUp(self):
        self.engine = sqlalchemy.create_engine(URL.replace("postgresql", "postgresql+" + DRIVER))
        self.addCleanup(self.engine.dispose)

    def test_writes_and_reads_data_frame(self):
        frame = pandas.DataFrame(
            {
                "id": [1, 2],
                "price": [1.5, None],
                "Note": ["a", "b"],
                "is_open": [True, False],
                "seen": pandas.to_datetime(["2024-01-01 10:00", "2024-01-02 11:00"]),
            }
        )
        frame.to_sql("frame", self.engine)
        frame.head(1).to_sql("frame", self.engine, if_exists="replace", index=False)
        frame.tail(1).to_sql("frame", self.engine, if_exists="append", index=False)
        for source in ("frame", "SELECT * FROM frame"):
            actual = pandas.read_sql(source, self.engine).sort_values("id", ignore_index=True)
            pandas.testing.assert_frame_equal(actual, frame, check_dtype=False)

    def test_reflects_table_and_view(self):
        with self.engine.begin() as connection:
            connection.exec_driver_sql(
                "CREATE TABLE reflected (id bigint NOT NULL, price numeric(9,2), code varchar(5));"
                "CREATE VIEW reflected_view AS SELECT id FROM reflected"
            )
        metadata = sqlalchemy.MetaData()
        metadata.reflect(self.engine, views=True)
        self.assertEqual(
            [(c.name, str(c.type), c.nullable) for c in metadata.tables["reflected"].columns],
            [
                ("id", "BIGINT", False),
                ("price", "NUMERIC(9, 2)", True),
                ("code", "VARCHAR(5)", True),
            ],
        )
        self.assertEqual(metadata.tables["reflected_view"].columns.keys(), ["id"])
        self.assertIn("public", sqlalchemy.inspect(self.engine).get_schema_names())

    def test_reflects_keys_and_defaults(self):
        with self.engine.begin() as connection:
            connection.exec_driver_sql(
                "DROP TABLE IF EXISTS orders_of_python, lines_of_python;"
                'CREATE TABLE orders_of_python (a int, "B c" text, d int DEFAULT 5 UNIQUE,'
                ' PRIMARY KEY ("B c", a));'
                "CREATE TABLE lines_of_python (x text, y int,"
                " FOREIGN KEY (x, y) REFERENCES orders_of_python ON DELETE CASCADE)"
            )
        inspector = sqlalchemy.inspect(self.engine)
        primary_key = inspector.get_pk_constraint("orders_of_python")
        self.assertEqual(primary_key["constrained_columns"], ["B c", "a"])
        [unique] = inspector.get_unique_constraints("orders_of_python")
        self.assertEqual(unique["column_names"], ["d"])
        [index] = inspector.get_indexes("orders_of_python")
        self.assertEqual(index["duplicates_constraint"], unique["name"])
        [foreign_key] = inspector.get_foreign_keys("lines_of_python")
        self.assertEqual(foreign_key["referred_columns"], ["B c", "a"])
        self.assertEqual(foreign_key["options"], {"ondelete": "CASCADE"})
        self.assertEqual(inspector.get_columns("orders_of_python")[2]["default"], "5")


if __name__ == "__main__":
    unittest.main()

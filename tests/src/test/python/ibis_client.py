"""Creates and reads tables with Ibis, on the cluster at TRIVET_URL."""

import os
import unittest

import ibis
import pandas


class IbisTest(unittest.TestCase):
    def setUp(self) -> None:
        self.connection = ibis.connect(os.environ["TRIVET_URL"])
        self.addCleanup(self.connection.disconnect)
        self.frame = pandas.DataFrame(
            {
                "id": [1, 2],
                "price": [0.5, None],
                "name": ["a", None],
                "sale_time": pandas.to_datetime(["2024-01-01", "2024-02-29"]),
            }
        )

    def test_creates_and_overwrites_table(self) -> None:
        table = self.connection.create_table("ibis_rows", self.frame)
        pandas.testing.assert_frame_equal(table.order_by("id").execute(), self.frame)

        self.connection.create_table("ibis_rows", table.filter(table.id > 1), overwrite=True)

        self.assertEqual(self.connection.table("ibis_rows").id.sum().execute(), 2)
        self.connection.drop_table("ibis_rows")

    def test_creates_temporary_table(self) -> None:
        self.connection.create_table("ibis_scratch", self.frame, temp=True)

        self.assertIn("ibis_scratch", self.connection.list_tables())
        self.assertEqual(self.connection.sql("SELECT id FROM ibis_scratch").count().execute(), 2)

    def test_creates_table_in_schema(self) -> None:
        self.connection.create_database("ibis")
        self.connection.create_table("ids", schema={"id": "!int64"}, database="ibis")

        self.connection.insert("ids", self.frame[["id"]], database="ibis")

        self.assertEqual(self.connection.table("ids", database="ibis").id.sum().execute(), 3)
        self.connection.drop_database("ibis", cascade=True)


if __name__ == "__main__":
    unittest.main()

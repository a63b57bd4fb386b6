-- A row comparison repeats each field in several CASE branches, which all need a subquery's value.
CREATE TABLE orders (id int, year int);
INSERT INTO orders VALUES (1, 2023), (2, 2024), (3, 2024), (4, 2023);
CREATE TABLE deliveries (id int, month int);
INSERT INTO deliveries VALUES (1, 11), (2, 2), (3, 9), (4, 1);
SELECT id FROM orders o WHERE (year, (SELECT month FROM deliveries d WHERE d.id = o.id)) BETWEEN (2023, 6) AND (2024, 6);
--> 1
--> 2
SELECT id, (year, (SELECT month FROM deliveries d WHERE d.id = o.id)) NOT BETWEEN SYMMETRIC (2024, 6) AND (2023, 6) FROM orders o;
--> 1|f
--> 2|f
--> 3|t
--> 4|t
SELECT id, (year, 5) BETWEEN SYMMETRIC (2024, (SELECT month FROM deliveries d WHERE d.id = o.id)) AND (2023, (SELECT 6)) FROM orders o;
--> 1|f
--> 2|f
--> 3|t
--> 4|f
SELECT id, (year, EXISTS (SELECT FROM deliveries d WHERE d.id > o.id OFFSET 2)) BETWEEN (2023, true) AND (2024, false) FROM orders o;
--> 1|t
--> 2|t
--> 3|t
--> 4|f
SELECT count(*) FROM orders WHERE (year, random()) BETWEEN (2023, -1) AND (2024, 2);
--> 4
-- A repeated operand keeps the guards that it contains.
SELECT id FROM orders o WHERE CASE WHEN id = 1 THEN (SELECT month FROM deliveries d WHERE d.id <= o.id) END BETWEEN 1 AND 12;
--> 1
-- The first plan divides by zero, and the second one guards the operands of OR and AND.
SELECT id FROM orders o WHERE 1 / (id - 1) >= 0 AND id <> 1 AND (year, (SELECT month FROM deliveries d WHERE d.id = o.id)) IN ((2023, 1), (2024, 9));
--> 3
--> 4
-- The comparison with a subquery's rows cannot guard a field.
SELECT id, (id, (SELECT month FROM deliveries d WHERE d.id = o.id)) < ANY (SELECT id, 5 FROM deliveries WHERE id < 4), (id, (SELECT month FROM deliveries d WHERE d.id = o.id)) >= (SELECT 2, 5) FROM orders o;
--> 1|t|f
--> 2|t|f
--> 3|f|t
--> 4|f|t

-- The domain of a LATERAL subquery does not repeat all earlier ones.
SELECT * FROM orders o CROSS JOIN LATERAL (SELECT sum(month) AS total1 FROM deliveries d WHERE d.id = o.id AND month > 1) d1 CROSS JOIN LATERAL (SELECT sum(month) AS total2 FROM deliveries d WHERE d.id = o.id AND month > 2) d2 CROSS JOIN LATERAL (SELECT sum(month) AS total3 FROM deliveries d WHERE d.id = o.id AND month > 3) d3 CROSS JOIN LATERAL (SELECT sum(month) AS total4 FROM deliveries d WHERE d.id = o.id AND month > 4) d4 CROSS JOIN LATERAL (SELECT sum(month) AS total5 FROM deliveries d WHERE d.id = o.id AND month > 5) d5 CROSS JOIN LATERAL (SELECT sum(month) AS total6 FROM deliveries d WHERE d.id = o.id AND month > 6) d6 CROSS JOIN LATERAL (SELECT sum(month) AS total7 FROM deliveries d WHERE d.id = o.id AND month > 7) d7 CROSS JOIN LATERAL (SELECT sum(month) AS total8 FROM deliveries d WHERE d.id = o.id AND month > 8) d8 CROSS JOIN LATERAL (SELECT sum(month) AS total9 FROM deliveries d WHERE d.id = o.id AND month > 9) d9 CROSS JOIN LATERAL (SELECT sum(month) AS total10 FROM deliveries d WHERE d.id = o.id AND month > 10) d10 CROSS JOIN LATERAL (SELECT sum(month) AS total11 FROM deliveries d WHERE d.id = o.id AND month > 11) d11 CROSS JOIN LATERAL (SELECT sum(month) AS total12 FROM deliveries d WHERE d.id = o.id AND month > 12) d12;
--> 1|2023|11|11|11|11|11|11|11|11|11|11|NULL|NULL
--> 2|2024|2|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> 3|2024|9|9|9|9|9|9|9|9|NULL|NULL|NULL|NULL
--> 4|2023|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT * FROM orders o JOIN LATERAL (SELECT month AS month1 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 1, month LIMIT 1) d1 ON true JOIN LATERAL (SELECT month AS month2 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 2, month LIMIT 1) d2 ON true JOIN LATERAL (SELECT month AS month3 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 3, month LIMIT 1) d3 ON true JOIN LATERAL (SELECT month AS month4 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 4, month LIMIT 1) d4 ON true JOIN LATERAL (SELECT month AS month5 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 5, month LIMIT 1) d5 ON true JOIN LATERAL (SELECT month AS month6 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 6, month LIMIT 1) d6 ON true JOIN LATERAL (SELECT month AS month7 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 7, month LIMIT 1) d7 ON true JOIN LATERAL (SELECT month AS month8 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 8, month LIMIT 1) d8 ON true JOIN LATERAL (SELECT month AS month9 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 9, month LIMIT 1) d9 ON true JOIN LATERAL (SELECT month AS month10 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 10, month LIMIT 1) d10 ON true JOIN LATERAL (SELECT month AS month11 FROM deliveries d WHERE d.id >= o.id ORDER BY month % 11, month LIMIT 1) d11 ON true;
--> 1|2023|1|2|9|1|1|1|1|1|9|1|11
--> 2|2024|1|2|9|1|1|1|1|1|9|1|1
--> 3|2024|1|1|9|1|1|1|1|1|9|1|1
--> 4|2023|1|1|1|1|1|1|1|1|1|1|1
SELECT id, n FROM orders o JOIN LATERAL (SELECT count(*) + 1 AS n FROM deliveries d WHERE d.id > o.id) c ON n <> 2;
--> 1|4
--> 2|3
--> 4|1

-- The guards of the plan that runs after an error do not multiply it.
CREATE TABLE coded_sales AS SELECT i AS id, i::text AS code, i % 4 AS quantity FROM generate_series(1, 20) i;
SELECT count(CASE WHEN s.quantity <> 0 THEN price END) FROM (SELECT id, quantity, 100 / quantity AS price FROM coded_sales) s
UNION ALL SELECT count(*) FROM coded_sales s
WHERE id IN (SELECT code::int FROM coded_sales WHERE id % 6 = 0)
  OR id IN (SELECT code::int FROM coded_sales WHERE id % 6 = 1)
  OR id IN (SELECT code::int FROM coded_sales WHERE id % 6 = 2)
  OR id IN (SELECT code::int FROM coded_sales WHERE id % 6 = 3)
  OR id IN (SELECT code::int FROM coded_sales WHERE id % 6 = 4)
  OR id IN (SELECT code::int FROM coded_sales WHERE id % 6 = 5);
--> 15
--> 20
SELECT count(CASE WHEN s.quantity <> 0 THEN price END) FROM (SELECT id, quantity, 100 / quantity AS price FROM coded_sales) s
UNION ALL SELECT count(*) FROM coded_sales s
  LEFT JOIN coded_sales t1 ON t1.code::int = s.id + 1
  LEFT JOIN coded_sales t2 ON t2.code::int = s.id + 2
  LEFT JOIN coded_sales t3 ON t3.code::int = s.id + 3
  LEFT JOIN coded_sales t4 ON t4.code::int = s.id + 4
  LEFT JOIN coded_sales t5 ON t5.code::int = s.id + 5
  LEFT JOIN coded_sales t6 ON t6.code::int = s.id + 6
  LEFT JOIN coded_sales t7 ON t7.code::int = s.id + 7
  LEFT JOIN coded_sales t8 ON t8.code::int = s.id + 8
  LEFT JOIN coded_sales t9 ON t9.code::int = s.id + 9;
--> 15
--> 20
DROP TABLE orders, deliveries, coded_sales;

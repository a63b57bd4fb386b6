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
SELECT id FROM orders o WHERE 1 / (o.id - 1) >= 0 AND o.id <> 1 AND (id + 0 IN (SELECT month + 0 FROM deliveries) OR id + 1 IN (SELECT month + 1 FROM deliveries) OR id + 2 IN (SELECT month + 2 FROM deliveries) OR id + 3 IN (SELECT month + 3 FROM deliveries) OR id + 4 IN (SELECT month + 4 FROM deliveries) OR id + 5 IN (SELECT month + 5 FROM deliveries) OR id + 6 IN (SELECT month + 6 FROM deliveries) OR id + 7 IN (SELECT month + 7 FROM deliveries));
--> 2
SELECT count(*), sum(d2.month) FROM orders o LEFT JOIN deliveries d0 ON d0.id + 0 = o.id + 1 LEFT JOIN deliveries d1 ON d1.id + 1 = o.id + 1 LEFT JOIN deliveries d2 ON d2.id + 2 = o.id + 1 LEFT JOIN deliveries d3 ON d3.id + 3 = o.id + 1 LEFT JOIN deliveries d4 ON d4.id + 4 = o.id + 1 LEFT JOIN deliveries d5 ON d5.id + 5 = o.id + 1 LEFT JOIN deliveries d6 ON d6.id + 6 = o.id + 1 LEFT JOIN deliveries d7 ON d7.id + 7 = o.id + 1 LEFT JOIN deliveries d8 ON d8.id + 8 = o.id + 1 LEFT JOIN deliveries d9 ON d9.id + 9 = o.id + 1 WHERE 1 / (o.id - 1) >= 0 AND o.id <> 1;
--> 3|22
DROP TABLE orders, deliveries;

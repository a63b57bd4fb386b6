-- Suppliers whose refund rate exceeds their department's (7 tables, nested subselects).
WITH rates AS (
  SELECT su.supplier_name, cat.department, count(*) AS line_count, count(r.reason) AS return_count, count(DISTINCT l.batch_code) AS batch_count
  FROM returns r
  RIGHT JOIN sales s ON r.basket_id = s.basket_id AND r.line_number = s.line_number AND r.return_date <= s.sale_date + 7
  JOIN lots l ON l.lot_id = s.lot_id
  JOIN suppliers su ON su.supplier_id = l.supplier_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  WHERE s.sale_date > (SELECT max(calendar_date) - 365 FROM calendar)
  GROUP BY 1, 2
)
SELECT * FROM rates x
WHERE x.return_count * (SELECT sum(line_count) FROM rates WHERE department = x.department)
    > x.line_count * (SELECT sum(return_count) FROM rates WHERE department = x.department)
ORDER BY return_count DESC

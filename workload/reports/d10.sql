-- Lots that sold fewer than three units (6 tables, grouping by the key of an outer join).
SELECT su.country, cat.department, count(*) AS lot_count, sum(t.units) AS units
FROM (
  SELECT l.lot_id, l.supplier_id, l.product_id, coalesce(sum(s.quantity), 0) AS units
  FROM lots l
  JOIN calendar cal ON cal.calendar_date = l.received_date
  LEFT JOIN sales s ON s.lot_id = l.lot_id
  WHERE cal.fiscal_year = 2025
  GROUP BY l.lot_id, l.supplier_id, l.product_id
) t
JOIN suppliers su ON su.supplier_id = t.supplier_id
JOIN products p ON p.product_id = t.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE t.units < 3
GROUP BY su.country, cat.department
ORDER BY su.country, cat.department

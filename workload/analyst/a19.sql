-- Category pairs in online baskets, with their confidence (6 tables, a DISTINCT CTE read three times).
WITH items AS (
  SELECT DISTINCT s.basket_id, cat.category_name
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  JOIN stores st ON st.store_id = s.store_id
  WHERE b.channel IN ('Pickup', 'Delivery') AND cal.fiscal_year = 2026 AND st.store_format <> 'Express'
), totals AS (
  SELECT category_name, count(*) AS basket_count FROM items GROUP BY 1
), pairs AS (
  SELECT x.category_name AS first_category, y.category_name AS second_category, count(*) AS pair_count
  FROM items x JOIN items y ON y.basket_id = x.basket_id AND x.category_name < y.category_name
  GROUP BY 1, 2
)
SELECT first_category, second_category, pair_count, 1.0 * pair_count / t.basket_count AS confidence
FROM pairs JOIN totals t ON t.category_name = first_category
ORDER BY pair_count DESC, first_category, second_category
LIMIT 300

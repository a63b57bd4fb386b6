-- Switches of a customer's favorite dairy brand (6 tables, DISTINCT ON, FULL JOIN).
WITH favorites AS (
  SELECT DISTINCT ON (customer_id, fiscal_year) *
  FROM (SELECT b.customer_id, cal.fiscal_year, p.brand, sum(s.net_amount) AS spend
        FROM sales s
        JOIN baskets b ON b.basket_id = s.basket_id
        JOIN products p ON p.product_id = s.product_id
        JOIN categories cat ON cat.category_id = p.category_id
        JOIN calendar cal ON cal.calendar_date = s.sale_date
        WHERE cat.department = 'Dairy'
        GROUP BY 1, 2, 3) brand_spend
  ORDER BY customer_id, fiscal_year, spend DESC, brand
)
SELECT c.segment, x.brand AS previous_brand, y.brand AS current_brand, count(*) AS customer_count, sum(y.spend) AS spend
FROM (SELECT * FROM favorites WHERE fiscal_year = 2025) x
FULL JOIN (SELECT * FROM favorites WHERE fiscal_year = 2026) y ON y.customer_id = x.customer_id
JOIN customers c ON c.customer_id = coalesce(x.customer_id, y.customer_id)
WHERE x.brand IS DISTINCT FROM y.brand
GROUP BY 1, 2, 3
ORDER BY 4 DESC, 1, 2, 3
LIMIT 500

-- Basket value percentiles (6 tables, percentiles over a large aggregate).
WITH totals AS (
  SELECT s.basket_id, sum(s.net_amount) AS basket_value, bool_or(pr.mechanic = 'Coupon') AS has_coupon
  FROM sales s
  LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id
  GROUP BY 1
)
SELECT cal.fiscal_year, st.store_format, c.segment, coalesce(t.has_coupon, false) AS has_coupon, count(*) AS basket_count,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(t.basket_value AS double precision)) AS median_value,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY CAST(t.basket_value AS double precision)) AS p90_value
FROM totals t
JOIN baskets b ON b.basket_id = t.basket_id
JOIN stores st ON st.store_id = b.store_id
JOIN calendar cal ON cal.calendar_date = b.basket_date
LEFT JOIN customers c ON c.customer_id = b.customer_id
GROUP BY 1, 2, 3, 4

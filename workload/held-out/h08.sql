-- Each category's monthly share of its department's online revenue (6 tables, a window over an aggregate).
SELECT cat.department, cat.category_name, cal.fiscal_year, cal.month_number, sum(s.net_amount) AS revenue,
       sum(sum(s.net_amount)) OVER (PARTITION BY cat.department, cal.fiscal_year, cal.month_number) AS department_revenue
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN suppliers su ON su.supplier_id = p.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE b.channel IN ('Pickup', 'Delivery') AND su.country <> 'VN'
GROUP BY cat.department, cat.category_name, cal.fiscal_year, cal.month_number
ORDER BY cat.category_name, cal.fiscal_year, cal.month_number

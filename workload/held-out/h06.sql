-- Distinct buyers of organic products by brand (6 tables, a text filter, a distinct count).
SELECT p.brand, cal.fiscal_year, count(DISTINCT b.customer_id) AS buyer_count, sum(s.net_amount) AS revenue
FROM sales s
JOIN products p ON p.product_id = s.product_id
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN stores st ON st.store_id = s.store_id
WHERE p.product_name LIKE 'Organic%' AND c.household_size >= 3 AND st.region <> 'Coast'
GROUP BY p.brand, cal.fiscal_year
ORDER BY buyer_count DESC, p.brand, cal.fiscal_year
LIMIT 120

-- Distinct counts with subtotals.
SELECT st.region, c.department, count(DISTINCT s.basket_id) AS basket_count, count(DISTINCT b.customer_id) AS customer_count, sum(s.net_amount) AS amount
FROM sales s JOIN baskets b USING (basket_id) JOIN stores st ON st.store_id = s.store_id JOIN products p USING (product_id) JOIN categories c USING (category_id)
GROUP BY CUBE (st.region, c.department)

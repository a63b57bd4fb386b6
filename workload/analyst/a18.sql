-- The largest spenders, with their history (8 tables, scalar subqueries in the select list).
SELECT c.customer_id, c.postcode, st.store_name, t.spend,
       (SELECT max(b.basket_date) FROM baskets b WHERE b.customer_id = c.customer_id AND b.channel = 'Delivery') AS last_delivery,
       (SELECT count(*) FROM returns r JOIN baskets b ON b.basket_id = r.basket_id WHERE b.customer_id = c.customer_id) AS return_count
FROM (SELECT b.customer_id, sum(s.net_amount) AS spend
      FROM sales s
      JOIN baskets b ON b.basket_id = s.basket_id
      JOIN calendar cal ON cal.calendar_date = s.sale_date
      WHERE cal.day_name IN ('Saturday', 'Sunday')
      GROUP BY 1) t
JOIN customers c ON c.customer_id = t.customer_id
JOIN stores st ON st.store_id = c.home_store_id
WHERE c.household_size >= 4
ORDER BY t.spend DESC, c.customer_id
LIMIT 200

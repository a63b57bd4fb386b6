-- The visit after a return (6 tables, lead feeding a join).
WITH visits AS (
  SELECT basket_id, customer_id, store_id, channel, lead(basket_id) OVER w AS next_basket_id, lead(channel) OVER w AS next_channel
  FROM baskets
  WHERE customer_id IS NOT NULL
  WINDOW w AS (PARTITION BY customer_id ORDER BY checkout_time, basket_id)
), totals AS (
  SELECT s.basket_id, sum(s.net_amount - s.quantity * l.unit_cost) AS margin FROM sales s JOIN lots l ON l.lot_id = s.lot_id GROUP BY 1
)
SELECT st.region, c.segment, b.channel, b.next_channel, count(*) AS visit_count, sum(t.margin) AS next_margin
FROM visits b
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = b.store_id
LEFT JOIN totals t ON t.basket_id = b.next_basket_id
WHERE b.basket_id IN (SELECT basket_id FROM returns WHERE reason <> 'Changed mind')
GROUP BY 1, 2, 3, 4

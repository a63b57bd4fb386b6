-- The addresses with the most revenue (a limit over wide groups).
SELECT a.address_code, a.street_line, a.city, a.access_notes, s.goods_description, sum(c.amount) AS revenue, count(DISTINCT c.invoice_number) AS invoice_count
FROM charges c
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN addresses a ON a.address_code = s.address_code
GROUP BY 1, 2, 3, 4, 5
ORDER BY revenue DESC, 1, 5
LIMIT 100

-- Shoppers of the trailing week for each day (a band join below a distinct count).
SELECT c.calendar_date, count(DISTINCT b.customer_id) AS customer_count
FROM calendar c LEFT JOIN baskets b ON b.basket_date BETWEEN c.calendar_date - 6 AND c.calendar_date
GROUP BY 1

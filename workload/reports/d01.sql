-- Tax and revenue by household size and store format (6 tables, filters on three of them).
SELECT c.household_size, st.store_format, cal.fiscal_quarter,
       sum(s.tax_amount) AS tax, sum(s.net_amount) AS revenue, count(*) AS line_count
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = s.store_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN products p ON p.product_id = s.product_id
WHERE cal.fiscal_year >= 2025 AND NOT p.is_private_label AND b.tender_type <> 'Voucher'
GROUP BY c.household_size, st.store_format, cal.fiscal_quarter
ORDER BY revenue DESC

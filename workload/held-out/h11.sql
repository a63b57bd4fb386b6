-- Large baskets without any promoted item (6 tables, an anti join to a join).
SELECT c.segment, st.region, cal.fiscal_year, count(*) AS basket_count
FROM baskets b
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = b.store_id
JOIN calendar cal ON cal.calendar_date = b.basket_date
WHERE b.line_count >= 8
  AND NOT EXISTS (SELECT 1 FROM sales s JOIN promotions pr ON pr.promotion_id = s.promotion_id
                  WHERE s.basket_id = b.basket_id AND pr.mechanic <> 'Clearance')
GROUP BY c.segment, st.region, cal.fiscal_year
ORDER BY c.segment, st.region, cal.fiscal_year

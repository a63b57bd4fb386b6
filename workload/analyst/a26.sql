-- A report on a denormalized view (10 tables, text filters and computed group keys).
SELECT region || ' / ' || store_format AS store_group, extract(hour FROM checkout_time) AS hour_of_day,
       substring(postcode FROM 1 FOR 1) AS postcode_area, count(DISTINCT receipt_code) AS receipt_count,
       sum(net_amount - quantity * coalesce(unit_cost, 0)) AS margin, sum(greatest(shelf_price - competitor_price, 0)) AS price_gap
FROM (SELECT s.quantity, s.net_amount, b.checkout_time, b.receipt_code, c.postcode, c.segment, st.region, st.store_format,
             p.product_name, cat.department, l.unit_cost, sp.shelf_price, sp.competitor_price, pr.media, cal.is_holiday
      FROM sales s
      JOIN baskets b ON b.basket_id = s.basket_id
      JOIN calendar cal ON cal.calendar_date = s.sale_date
      LEFT JOIN customers c ON c.customer_id = b.customer_id
      LEFT JOIN stores st ON st.store_id = s.store_id
      LEFT JOIN products p ON p.product_id = s.product_id
      LEFT JOIN categories cat ON cat.category_id = p.category_id
      LEFT JOIN lots l ON l.lot_id = s.lot_id
      LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id
      LEFT JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id) sales_view
WHERE (product_name ILIKE '%organic%' AND coalesce(segment, 'Unknown') <> 'Budget') OR (is_holiday AND media = 'App')
GROUP BY 1, 2, 3

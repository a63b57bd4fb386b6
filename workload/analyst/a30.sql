-- Whether buyers of a recalled lot came back within two weeks (8 tables, EXISTS with a range in the select list).
SELECT country, segment, region, count(*) AS line_count, count(reason) AS return_count, sum(CASE WHEN has_revisited THEN 1 ELSE 0 END) AS revisit_count
FROM (SELECT su.country, c.segment, st.region, r.reason,
             EXISTS (SELECT 1 FROM baskets later
                     WHERE later.customer_id = b.customer_id AND later.checkout_time > b.checkout_time
                       AND later.checkout_time <= b.checkout_time + INTERVAL '14 days') AS has_revisited
      FROM sales s
      JOIN lots l ON l.lot_id = s.lot_id
      JOIN suppliers su ON su.supplier_id = l.supplier_id
      JOIN baskets b ON b.basket_id = s.basket_id
      JOIN customers c ON c.customer_id = b.customer_id
      JOIN stores st ON st.store_id = s.store_id
      LEFT JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
      WHERE l.is_recalled AND c.customer_id <> 0) exposed
GROUP BY 1, 2, 3

-- One query on each line. After an append of ascending baskets, each must be incremental.
SELECT count(*), sum(amount), avg(amount), min(day), max(note) FROM sales
SELECT count(*), sum(quantity), avg(quantity), bool_and(quantity > 1) FROM sales WHERE quantity > 100
SELECT day, sum(weight), avg(weight), max(amount), count(weight) FROM sales GROUP BY day ORDER BY day
SELECT product, stddev(quantity), var_pop(amount), regr_count(amount, quantity), sum(quantity * INTERVAL '1 hour') FROM sales GROUP BY 1
SELECT region, sum(amount * quantity), count(*) FILTER (WHERE quantity > 2) FROM sales JOIN baskets USING (basket) JOIN stores USING (store) GROUP BY 1 ORDER BY 2 DESC, 1
SELECT region, product, sum(amount) FROM sales s, stores t, baskets b WHERE s.basket = b.basket AND b.store = t.store GROUP BY ROLLUP (1, 2)
SELECT product, sum(amount) FROM sales GROUP BY 1 HAVING count(*) > 3 ORDER BY 2 DESC, 1 LIMIT 3 OFFSET 1
SELECT product, rank() OVER (ORDER BY sum(amount)), sum(amount) / sum(sum(amount)) OVER () FROM sales GROUP BY 1 ORDER BY 1
SELECT a.product, b.product, count(*) FROM sales a JOIN sales b ON a.basket = b.basket AND a.line < b.line GROUP BY 1, 2
SELECT a.quantity, count(*), sum(b.amount) FROM sales a JOIN sales b ON a.product = b.product AND a.day = b.day AND b.line = 1 JOIN baskets c ON c.basket = b.basket GROUP BY 1
SELECT store, count(DISTINCT s.basket), sum(amount) / count(DISTINCT b.basket) FROM sales s JOIN baskets b ON b.basket = s.basket GROUP BY 1
SELECT count(DISTINCT basket) FILTER (WHERE quantity = 2), count(DISTINCT product), sum(DISTINCT quantity), count(*) FROM sales
SELECT product, line, count(DISTINCT basket), count(DISTINCT basket) FILTER (WHERE quantity = 2) FROM sales GROUP BY CUBE (1, 2)
SELECT region, count(*), count(s.basket) FROM baskets b LEFT JOIN sales s ON s.basket = b.basket AND quantity > 3 LEFT JOIN stores USING (store) GROUP BY 1
SELECT store, count(*) FROM sales s LEFT JOIN baskets b USING (basket) GROUP BY 1
SELECT store, count(*) FROM baskets b WHERE EXISTS (SELECT FROM sales s WHERE s.basket = b.basket AND product = 2) GROUP BY 1
SELECT store, count(*) FROM baskets b WHERE NOT EXISTS (SELECT FROM sales s WHERE s.basket = b.basket AND product = 3) GROUP BY 1
SELECT EXISTS (SELECT FROM sales s WHERE s.basket = b.basket AND product = 1), count(*) FROM baskets b GROUP BY 1
SELECT store, avg(total) FROM (SELECT basket, sum(amount) AS total FROM sales GROUP BY 1) t JOIN baskets USING (basket) GROUP BY 1
SELECT region, total FROM (SELECT store, sum(amount) AS total FROM sales JOIN baskets USING (basket) GROUP BY 1) t FULL JOIN stores USING (store)
WITH t AS (SELECT product, sum(amount) AS total FROM sales GROUP BY 1) SELECT product, total / (SELECT sum(total) FROM t) FROM t
SELECT kind, count(*) FROM (SELECT product AS kind FROM sales UNION ALL SELECT store FROM baskets UNION ALL SELECT store FROM stores) t GROUP BY 1
SELECT DISTINCT product, note FROM sales
SELECT basket, line, amount, store FROM sales JOIN baskets USING (basket) ORDER BY 3 DESC, 1, 2, 4 LIMIT 7 OFFSET 2
SELECT basket, weight FROM sales WHERE product = 4 AND quantity = 1
SELECT day, amount FROM sales WHERE product = 5 AND line = 1 ORDER BY 1 DESC, 2
SELECT paid::date, extract(hour FROM paid), count(*) FROM baskets GROUP BY 1, 2
SELECT note, sum(100 / quantity) FROM sales GROUP BY 1
SELECT store, count(*) FROM baskets b WHERE store = 1 AND (SELECT sum(10 / quantity) FROM sales s WHERE s.basket = b.basket) > 5 GROUP BY 1
SELECT * FROM revenue
SELECT product, approx_count_distinct(basket * 10 + line), approx_count_distinct(weight), max(TIME '23:00' + quantity * INTERVAL '20 minutes'), approx_count_distinct(md5(note)::uuid) FROM sales GROUP BY 1

-- Running revenue of each account (a cumulative window over a hot and a NULL key).
SELECT ac.industry, count(*) AS charge_count, max(r.running_amount) AS largest_total, sum(CASE WHEN r.running_amount > 10000 THEN r.amount END) AS rebated_amount
FROM (SELECT i.account_code, c.amount, sum(c.amount) OVER (PARTITION BY i.account_code ORDER BY i.issued_date, c.charge_id) AS running_amount
      FROM charges c JOIN invoices i ON i.invoice_number = c.invoice_number) r
LEFT JOIN accounts ac ON ac.account_code = r.account_code
GROUP BY 1

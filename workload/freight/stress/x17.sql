-- Each booking beside its account's first one and its last 30 days (first_value and a RANGE frame over hot keys).
SELECT ac.industry, b.first_channel, count(*) AS booking_count, max(b.recent_amount) AS peak_amount
FROM (SELECT account_code, first_value(sales_channel) OVER (PARTITION BY account_code ORDER BY booked_date, office_code, booking_number) AS first_channel,
             sum(quoted_amount) OVER (PARTITION BY account_code ORDER BY booked_date RANGE BETWEEN INTERVAL '30 days' PRECEDING AND CURRENT ROW) AS recent_amount
      FROM bookings) b
LEFT JOIN accounts ac ON ac.account_code = b.account_code
GROUP BY 1, 2

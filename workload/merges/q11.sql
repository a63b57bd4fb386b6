FROM partials ORDER BY loss DESC, receipt_code, line_number LIMIT 1000

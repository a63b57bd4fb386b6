# A cluster-wide threshold for limited sorts

## Problem

q11 is one arrival in twelve and the slowest query, so it alone sets the 95th percentile. It
repartitions 300M rows twice to return 1,000. On `siltmark-240` its busiest link carried 39 MB, which
is 4.1 s, and messages took 89 of its 250 CPU-seconds.

## Options

| Option | Estimate or result |
|---|---|
| Add up the sort key's known terms before each exchange | 13 to 18% fewer bytes, by arithmetic on the bit widths. Not built. |
| Carry a row number in place of the receipt's key | At most 9 bits of 116 in the first exchange. Not built. |
| Bound the key, and compare with each lane's own 1,000th row | Drops little, by the quantiles below: a lane sees only 1.2M rows. |
| **The same with the 1,000th row of all lanes** | Built. |

The key is `quantity * unit_cost - net_amount + shelf_price - unit_price`. After the join with `lots`
only `shelf_price` is unknown, and the catalog knows that it is at most 16.62. At scale factor 3 the
median key is -0.51, the 99th percentile 1.82, the 1,000th largest 17.61 and the 100th largest 23.25.
The first guess was that domain limits would be too loose to drop anything, which is true at the scan,
where `unit_cost` is unknown too, and false one join later.

## Design

Interval arithmetic over `+`, `-`, `*` and casts gives each point of the probe pipeline the best key that
a row can still get. Only arithmetic whose domain proves that it cannot overflow is evaluated early. A
term that may be NULL stops the bound if NULLs sort first.

The coordinator already polls progress at growing intervals. Each worker adds twice its share of the
limit's best keys to that reply, and the coordinator sends the limit-th best of all back. Sending whole
top lists would cost 2 MB a poll on the coordinator's link. Any subset gives a valid, lower threshold, so
a lost or late message costs only time. A threshold belongs to one attempt.

## Gain

24 throttled workers at scale factor 3, with and without `trivet.disabled_optimizations = top_thresholds`:

| Query | Without | With |
|---|---|---|
| q11, bytes sent | 770 MB | 598 MB |
| q11, busiest link | 36.1 MB | 27.6 MB |
| The three largest `net_amount + unit_cost` of `sales` joined with `lots`, rows repartitioned | 30.5M | 2.4M |

A tenth of the data gives q11 a threshold barely above the shelf price's limit, so this understates the
gain at scale factor 30.

`TopThresholdTest` compares limited sorts of random keys with the full sort. It fails if the NULL rule
or the sign test of a product is removed.

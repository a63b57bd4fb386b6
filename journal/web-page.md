# Making a straggler plain among 240 workers

## Problem

The heat map had only been seen with 20 workers. With `siltmark-240` at scale factor 1, three
concurrent queries, and one worker's disks throttled from 1.6 to 0.1 MB/s, it had two faults.

## Findings

- **A stalled worker looked idle.** Three workers had livelocked: they sent heartbeats but answered no
  request, and every query hung. Their squares were the palest on the page. A worker without a reply is
  now hatched, and named in the header.
- **The straggler was often not outlined.** The rule was 40 points above the median. The slow disk was
  between 25% and 50% busy in most samples, while the median was at most 8%. A worker is now also outlined
  at 15 points above four times the median.

One poll of 240 workers is 99 KB and took 36 ms on an idle cluster; a scrape of `/metrics` took 54 and
160 ms. That run had five machines with 4 vCPUs for the workers, over a tunneled network. They had no
browser, so the screenshot in the documentation is the page rendered by Chromium from that run's
recorded API responses.

## What real clicks showed

The only browser test dumped the DOM, so it missed every fault of interaction. The tests now drive Chromium
through Debian's chromedriver. The six WebDriver commands that they need are plain HTTP; Selenium would have
added many dependencies for them.

- **Cancel ended another query.** With no selection the panel followed the newest query. Pinning the first
  query shown would still offer a button for one that nobody chose, so nothing is selected by default. Ids
  also repeat after a coordinator's restart, so a selection includes the start time.
- **Focus and clicks were lost.** Only equal rows were kept, and a running query's time always changes. Nodes
  are now updated in place, by key. A new query can still move a row between press and release, so the press
  selects.
- **A slow link was invisible.** Bytes over the link's measured rate would hide it, because that rate predates
  the slowdown. Fragments now report the throttle's busy time: with one of three links at 100 KB/s, 15.45 s of
  a 15.82 s execution, against a median of 0.01 s. An unthrottled link that slows down is still not seen, nor
  is a fragment that has not finished.

# Page faults within pauses

`real-node-2` paused for 554 ms in a run without warm-up. On 8 cores with a quarter of its data and rates, the same
queries paused for at most 45 ms after the load, but for 179 ms on restarted workers. `-Xlog:gc+cpu` showed
0.02 to 0.06 s of user time and 0.34 to 0.48 s of system time in each long pause: survivors moved to pages that the heap
had never touched. No large array was involved.

The young generation is now at most 256 MB, as in that measurement, where 16 lanes had 1 GB. The systemd unit touches
the heap at the start. Neither change was measured on 16 lanes.

# Bug 1281: workers that drain their radix buffers stall an exchange in turn

**Fixed.** Answers were right.

**Symptom.** [On 1 TB](../terabyte.md) with a full buffer cache, q12 took 23, 26, 56, 58 and 77 s. With the cache off it takes 21 s.

**Evidence.** In the run of 77 s, seven workers were busy for 5 to 15 s each, mostly one after another, while the others were idle.
In the run of 56 s, the same seven used 71 to 93 CPU-seconds, and the other two-disk workers 38 to 52. The aggregate took 513 CPU-seconds in place of 326.

**Cause.** The aggregate buffers 5 GB on each worker. Beyond the size of its hash table,
`PartitionedInput` evicted nothing from the cache, so it abandoned the buffer near the end of the input. It drained all of it inside `accept`.
The worker receives nothing meanwhile, so every sender stops. Another worker reaches its own limit only once rows flow again, so the stalls add up.
They would grow with the worker count.

**Fix.** Optional memory now evicts packed pages, which cost no disk read. It can still be refused, when encoded blocks fill the cache or
queries hold half of their memory, and a buffer is also abandoned if its keys turn out to be few. So an abandoned buffer now stays a queue, from which
four runs leave for each new one. Rows keep flowing, and the workers drain at the same time.

**Measurement.** Eight one-lane workers of 420 MB on eight cores, scale factor 10. Scans of all numeric columns fill the cache before each run of q12 without its
`units` column; q12 itself stays just below the limit at this size. Six runs each, from two alternating cluster starts, at load averages of 45 to 98.
The answers were equal.

| Version | Seconds: median (range) | Over the busiest worker's CPU time, median | The aggregate's CPU-seconds, median |
|---|---|---|---|
| Before | 2.71 (2.40 to 3.44) | 1.63 | 3.6 |
| Draining in steps alone | 2.07 (1.57 to 2.82) | 1.24 | 3.6 |
| Evicting packed pages alone | 1.59 (1.22 to 1.86) | 1.49 | 1.9 |
| Both | 1.76 (1.49 to 2.57) | 1.48 | 2.3 |

The last two rows abandon no buffer, so they run the same code, and their difference is noise. The cost of packing the evicted pages again was not measured.

| Rejected without a trial | Why |
|---|---|
| Evicting encoded blocks too | A disk read costs about a hundred times as much as decoding. |
| Keeping an abandoned buffer until the input ends | The table would grow beside all of it, and later rows of a key would pass earlier ones. |

**Other users of optional memory.** The only one is `PartialInput`. A full cache limited it to 8 MB in place of 128 MB, and it now evicts packed pages too.
It also aggregates its buffer inside `accept`, but that is bounded by those 128 MB.

**Limit.** A buffer that the pool refuses within the table's own size is still drained at once, because the table needs its memory.

**Tests.** `PartitionedInputTest.anAbandonedBufferIsDrainedInBoundedSteps` and `BufferCacheTest.optionalMemoryEvictsPackedPagesButNoBlocks`.

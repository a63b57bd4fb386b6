# Bug 1281: workers that drain their radix buffers stall an exchange in turn

**Open.** Answers are right.

**Symptom.** [On 1 TB](../terabyte.md) with a full buffer cache, q12 took 23, 26, 56, 58 and 77 s. With the cache off it takes 21 s.

**Evidence.** In the run of 77 s, seven workers were busy for 5 to 15 s each, mostly one after another, while the others were idle.
In the run of 56 s, the same seven used 71 to 93 CPU-seconds, and the other two-disk workers 38 to 52. The aggregate took 513 CPU-seconds in place of 326.

**Likely cause,** from the code and not from an experiment. The aggregate buffers 5 GB on each worker. Beyond the size of its hash table,
`PartitionedInput` evicts nothing from the cache, so it abandons the buffer near the end of the input. It drains all of it inside `accept`.
The worker receives nothing meanwhile, so every sender stops. Another worker reaches its own limit only once rows flow again, so the stalls add up.
They would grow with the worker count.

**Options, none built.** Let the buffer evict packed pages, which cost no disk read. Or keep an abandoned buffer until the input ends,
unless memory is short. `SET trivet.disabled_optimizations = radix_partitions` should avoid the stalls; that was not measured.

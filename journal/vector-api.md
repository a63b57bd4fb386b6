# The Vector API: measured, not adopted

**Problem.** C2 vectorizes arithmetic over `long[]`, but not compaction into a selection, gathers, or
loops that write `boolean[]`. The Vector API can express those. The question was whether its gain
repays its warm-up in a cluster where 240 JVMs each compile every kernel.

## Measurement

[VectorKernels.java](VectorKernels.java) has the inner loops of five kernels in both forms, on batches
of 2,048 random rows. Each ran in a new JVM, three times, on an EPYC with AVX-512 that other work shared.

```sh
java --add-modules jdk.incubator.vector journal/VectorKernels.java select_less vector
```

The figures below are from classes compiled beforehand, with `-XX:+UseSerialGC`. Cold is the time of the
first 1,000 batches, about one worker's share of `sales` on `siltmark-240`.

| Kernel | Warm, plain (ns a row) | Warm, vector | Cold, plain (ms) | Cold, vector | JIT time, plain (ms) | JIT time, vector |
|---|---|---|---|---|---|---|
| Select the rows below a constant | 0.85 to 1.02 | 0.13 to 0.27 | 10 to 11 | 295 to 314 | 34 to 37 | 336 to 385 |
| Compact flags into a selection | 0.37 to 0.73 | 0.12 to 0.16 | 11 to 12 | 251 to 290 | 30 to 33 | 326 to 347 |
| Test a bitmap of 128 kB (a gather) | 0.87 to 1.19 | 0.55 to 0.79 | 10 to 16 | 379 to 450 | 38 to 39 | 487 to 583 |
| Unpack NULL flags | 0.33 to 0.56 | 0.09 to 0.10 | 8 to 14 | 227 to 267 | 73 to 85 | 266 to 321 |
| Unpack a bit field | 0.08 to 0.13 | 0.10 to 0.13 | 10 to 11 | 242 to 291 | 50 to 58 | 297 to 346 |

## Choice

No kernel uses it.

- Warm, compaction is about four times faster, but that is at most 0.8 ns a row. In a profile of Siltmark's
  12 queries at scale factor 3, comparison filters took 0.9% of the CPU time and runtime filter tests 1.4%.
  Entropy decoding and cache misses in hash tables dominate, and neither is a loop of independent lanes.
- Cold, the first kernel costs a JVM about 0.3 s more, and as much again in the compiler. On 240 workers
  and 32 cores that adds over 2 s to the first query. A worker would have to filter 400M rows to repay it.
  Part of that cost is class loading, which several kernels would share; we did not measure two together.
- The module is still incubating in JDK 25, so every JVM would need a flag and print a warning, and a
  processor without a compress instruction would need the plain loop as well.

Wrong guess: that the workers' reduced inlining ([jvm-options.md](jvm-options.md)) would break the API's
intrinsics. The first two kernels ran at 0.27 and 0.13 ns with those options.

## Long-lived workers

Warm-up does not matter on workers with many lanes, so scans were profiled there again. Testing runtime
filters and compacting their results took under 1% of the 12 queries' CPU time, and the entropy decoder 19%.
A decoder with one page in each of 16 vector lanes took 1.52 ns a value, before transposing its output,
against 1.17 ns for the plain loop: it needs two gathers for every 16 values. So scans still do not use the API.

# An ahead-of-time cache for hosts with many workers

## Problem

On 96 workers at scale factor 10, the compiler threads used 870 of the 2,800 CPU-seconds of a load and three passes
over the 12 queries, and still 14% of a fourth pass. In q10 they had 24%, and code from C2 only 10%. Over 3,000
methods of a worker stayed at tier 3, whose code updates a profile at every call and branch.

## Method

Eight workers at scale factor 1 do the same work for each JVM as 240 at 30. Each run starts a loaded cluster, makes
one pass over the 12 queries, and then runs each three times. The variants of one round ran at the same time, on
a machine with a load average of 100 to 700. Equal variants differed by up to 6%. Figures are CPU milliseconds for each
worker, and the last column is the geometric mean of the queries' medians.

## Compiler options: nothing adopted

| Round | Options | First pass | 36 runs | Geometric mean |
|---|---|---|---|---|
| 1 | As before | 10,304 | 9,620 | 208 |
| 1 | No type profiles in tier 3 | 9,661 | 8,747 | 188 |
| 1 | C2 after 1,000 calls | 10,618 | 9,210 | 202 |
| 1 | C2 after 50,000 calls or 150,000 iterations | 7,924 | 9,043 | 203 |
| 1 | AVX2, less unrolling and unswitching | 10,087 | 10,158 | 216 |
| 1 | Compact headers, less C1 inlining, a smaller young generation | 10,427 | 9,912 | 214 |
| 2 | As before | 10,865 | 10,183 | 223 |
| 2 | No type profiles | 10,822 | 10,086 | 227 |
| 2 | No type profiles, and the later C2 | 8,609 | 9,460 | 206 |
| 2 | The same, with lower thresholds for network code | 7,917 | 9,964 | 225 |
| 2 | A cache trained on these very queries, as an upper bound | 9,006 | 8,144 | 176 |

Wrong guess: that type profiles make cold code slow. The first round's gain did not repeat. A later C2 shortens the
first pass by a fifth, but moves that work into the next runs: q01 cost 30 to 40% more there.

## The cache

`training.sql` generates web traffic and queries it. Its schema, data and queries are not a benchmark's, but its
author knew Siltmark, and it has the same kinds of joins. Another kind of workload should gain less.

| Round | Variant | Start | First query | First pass | 36 runs | Geometric mean |
|---|---|---|---|---|---|---|
| 3 | No cache | 2,841; 2,958 | 2,216; 2,098 | 9,121; 8,628 | 8,172; 8,391 | 178; 185 |
| 3 | Classes only | 1,840 | 1,796 | 8,505 | 8,063 | 174 |
| 3 | Classes and profiles | 1,853 | 1,988 | 7,088 | 7,284 | 159 |
| 3 | The same, `Tier2ProfileDelayFactor` 20 in place of 250 | 1,779; 1,855 | 1,788; 1,902 | 7,362; 7,435 | 7,558; 7,974 | 161; 168 |
| 4 | No cache | 3,100 | 2,675 | 11,286 | 10,244 | 224 |
| 4 | Classes and profiles | 2,089 | 2,257 | 8,438 | 8,810 | 188 |
| 4 | The same, `SkipTier2IfPossible` | 2,081 | 3,145 | 9,181 | 8,466 | 176 |
| 4 | Trained with lower thresholds for library code | 2,324; 2,265 | 2,378; 2,459 | 8,757; 8,683 | 8,900; 8,666 | 181; 180 |
| 5 | Classes and profiles, delay factor 20 | 1,883; 2,127 | 1,920; 2,506 | 6,769; 8,556 | 7,788; 8,469 | 161; 177 |
| 5 | The same, trained with C1 after 12 calls and C2 after 1,000 | 2,119; 2,270 | 1,868; 2,589 | 6,521; 9,074 | 7,377; 7,802 | 145; 162 |
| 6 | No cache | 3,337; 3,386 | 2,719; 2,673 | 10,634; 9,297 | 9,884; 7,180 | 219; 153 |
| 6 | No cache, and C2 for the network code too | 3,334; 3,248 | 2,642; 2,611 | 10,173; 9,483 | 9,712; 7,036 | 209; 152 |
| 6 | **Trained with those thresholds, default delay factor** | 2,456; 2,364 | 2,172; 2,133 | 8,295; 7,945 | 7,688; 5,815 | 160; 120 |

Rounds 5 and 6 ran twice. The adopted cache saves over a quarter of a start, 15 to 22% of the first pass and 19 to 22% of the
next 36 runs. The first query gains only a fifth, because JDK 25 stores profiles and no machine code, so every JVM
still runs C2.

The script's author had not read the 24 queries of `workload/reports`. In one run, their CPU time on all nodes fell
from 27.0 to 22.5 s, and their geometric mean from 0.380 to 0.351 s. d23 rose from 0.315 to 0.385 s, with less CPU time;
that was not repeated.

This is a gain in warm-up only. A JVM that has run for hours gains nothing, so `trivet worker` uses no cache.

## Who trains

- **The build** would make every build a minute longer, and the user's JDK must equal the builder's.
- **A worker of the real cluster** would learn the user's queries, but only for the next start.
- **The launcher** was chosen. A start with training took 68 to 183 s on the loaded machine. By estimate it costs about 200 CPU-seconds, and
  a worker saves 4 to 5, so it starts at 40 workers on a host.

The file's name is a digest of the JDK's version and the jars' sizes and times. A failed training is a warning.

## Three more variants: nothing adopted

One round as above, with two passes and then three runs. CPU-seconds of eight workers; the passes are geometric means.
The compilers still had two fifths of all CPU time.

| Variant | Start | First pass | Second | Three runs |
|---|---|---|---|---|
| As adopted | 17.7 | 6.33 | 2.62 | 1.13 |
| Trained with C1 after 3 calls | 18.8 | 6.33 | 2.62 | 1.28 |
| `AOTCompileEagerly` | 65.6 | 5.45 | 2.37 | 1.27 |
| Twice the survivor space, no class unloading, no customized method handles | 18.3 | 6.37 | 2.62 | 1.25 |

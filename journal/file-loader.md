# Loading files: in parallel, and without guessing

## Problem

`COPY` parses on one coordinator thread. Loading hundreds of millions of rows needs every core of the
client's machine, and users' files are not as clean as `COPY` demands.

## Parallelism

The loader begins and commits the load over SQL, and writes to the workers itself. Parquet splits by
row group. A CSV file cannot be cut at an arbitrary line break, because the break may be quoted.

| Option | Outcome |
|---|---|
| One thread for each file | The first version. One large export used one core. |
| Guess the quoting state at each cut | Not built: a wrong guess can parse without an error. |
| Count quotes from the start | Not built: `5" nail` in an unquoted field inverts the parity. |
| Scan from the start with the parser's quoting rule | Chosen. It also gives each range its line number. `CsvRangeTest` compares it with the parser at every split size and on random quoting. |

Single runs, 10,179,873 `sales` rows (839 MB of CSV, 132 MB of Parquet) into three unthrottled workers.
The 32-core host was shared, at a load average of 85 to 145, so only the order is meaningful. Times are
wall-clock seconds of the whole command.

| Path | Seconds | Client CPU seconds |
|---|---|---|
| `\copy` from CSV | 15.4 | 1.7 |
| `trivet load --threads 1`, CSV | 20.0 | 24.7 |
| `trivet load`, the same file in ranges | 10.6 | 46.4 |
| `trivet load`, Parquet | 11.7 | 54.1 |

At this size the gain is under 2x, and the parallel paths use twice the CPU of one thread; a profile
shows the JIT compiler as the busiest threads. Parquet decoding is not the cost: in that profile the
top methods collect column statistics and partition rows.

## Encodings

A decoder that throws on malformed input fails a whole buffer ahead of the record, and one that
substitutes U+FFFD loses data silently. The reader substitutes a lone surrogate, which becomes an
invalid byte, so the error arises at the field and names its line and column.

## Messy files

The header is the row, among the first 20 under each delimiter, that names the most columns of the
table. That finds delimiter and title rows at once, with no statistics. Numbers and dates are tried
under both conventions, and refused if both fit.

Of 75 generated variants of one sample (dialects, encodings, spellings), 44 loaded with the expected
result, 6 more loaded as their content demands, and 20 were refused with their cause. None
was misread. Five ordinary forms were refused. Four are fixed: a line of spaces, `9.999E+01` taken for
grouped digits, and a quoted or a space-only blank in a timestamp column. An extra column still needs
`--skip-unknown-columns`, because a misspelled header would otherwise load NULLs.

A second run of 75 variants, on a sample with text, boolean and timestamp columns, found one misread:
with a space after every delimiter, text kept that space. The header now decides that dialect too, and
such a file is read by one thread, because a quote no longer starts its field. Trying pyarrow's output
found another: a partitioned directory stores the partition column only in its directory names, and
that column was silently NULL. It is now read from there, and any other missing column gets a notice.

One guess remains: `1.234` in a fractional column of a file without semicolons is read as a fraction.
Refusing it would refuse most clean files. It is refused once any value of the load has a decimal comma.

## Loads that succeeded and changed data

The variants had run only against a declared table. A later model-labelled review found nine kinds of
load that exited with 0 and changed or dropped data, most under `--create`. It took the widest of the first
rows for the header, which is a data row in pandas' output, in a file with decimal commas, or after one
stray comma. And it took the types from the first file.

| Question | Options | Choice |
|---|---|---|
| The header of a new table | Always line 1: refuses every title. The most frequent width: still skips rows. The first row of several fields. | The last. A skipped row then has one cell, and a file of one column with stray commas is the only other reading, so a title needs a blank row or a typed column as evidence. |
| Types | A sample, with a check during the load: refuses ordinary files. `numeric` without a scale: never rounds, but is stored as bytes. Every value of every file. | The last, one file a thread. |
| A later load into a created table | Mark inferred columns in the catalog. Refuse every inexact conversion. | The last, with `--allow-rounding`: no format change, and one rule. Leading zeros and float precision are checked only under `--create`, because a declared `int` or `real` asks for that loss. |
| Damaged gzip members | The JDK's stream, which reports the end of the file. Commons Compress. | The library, although it brings three more jars. |
| Unknown Parquet types | Hardwood reports them as no annotation. | The footer is read again, with Hardwood's internal Thrift reader. |

The checks are in the parsers' allocation-free paths. User CPU seconds of `trivet load --threads 1` on
3,000,000 CSV rows of five types, alternating, at a load average of about 100 on 32 cores:

| Version | Runs | Median |
|---|---|---|
| 7026cb3 | 8.0, 8.9, 7.6, 8.1, 6.8, 57.8, 7.5 | 8.0 |
| With the checks | 8.3, 35.2, 8.1, 8.2, 7.5, 7.5, 8.8 | 8.2 |

Each has one unexplained outlier. Parquet, gzip and `COPY` were not timed.

Of 74 variants, loaded both with `--create` and into a declared table, none lost a row or changed a value.
Under `--create`, a total row, a units row or a second header row is stored, and makes its columns text.

`COPY` no longer shares the loader's CSV parser. PostgreSQL starts a quoted section anywhere in a field,
which would make `5" nail` swallow the following lines of a user's file. `CopyDifferentialTest` compared
200,000 random inputs with PostgreSQL 15. It found two differences, which stay: PostgreSQL discards data
after `\.` and after a header's unclosed quote, and Trivet fails.

## Loading a whole schema

A profile of scale factor 3 into 24 cold workers is flat. Of the workers' CPU, including their start,
30% is the JIT compiler and 25% encoding; the largest single method is the radix sort, at 3.3%. The
loader has a sixth of all CPU. No kernel is worth much, so the remaining cost is idle time: a load
keeps the client busy first and the workers afterwards.

| Alternating runs on 18 shared cores, load average 60 to 200 | Seconds | Workers' CPU seconds |
|---|---|---|
| One table at a time | 31.7, 26.7, 23.0 | 345, 214, 210 |
| Three at a time, largest first, with the same threads in all | 25.4, 19.6, 21.6 | 219, 212, 220 |

The first run overlapped a memory shortage of the host. Two smaller changes were not measured alone:
a seal reads adjacent spilled batches with one request, and bin selection takes logarithms from a
table (they were 2.4% of the workers' CPU).

The gain did not show at full scale. With all these changes, scale factor 30 took 95 s on 240 workers
in the keyed layout (one run, `479ba68`), against 75 s published earlier. The two were not timed
alternately, and the encoders and JVM options changed in between, so the cause is unknown. One
suspect is that `sales`, most of the rows, now gets only a third of the loader's threads.
